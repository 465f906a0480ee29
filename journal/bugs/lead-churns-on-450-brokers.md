# On 450 brokers, every new leader stalled as it began, and the lead never settled

**Fixed,** though [a lost rack still costs seconds there](../five-hundred-machines.md). Nothing acknowledged was lost.

**How it showed.** On 500 machines the lead changed twice a second for 7 s after one broker was declared dead. After a rack was killed it did so for two minutes, until the run ended, and nothing was acknowledged.

**Causes.** A profile of the voters named the first. Each gain is from runs with eight brokers on a machine.

| What the leader's thread did | Now | Gain |
| --- | --- | --- |
| `ExcessWatch` went through all open segments once for each broker when a term began. That took about 0.7 s, where followers wait 0.25 | One pass | It was 46% of all voters' samples, and is no longer among the first 20 |
| A leader that fell silent as it began counted as one that had failed, so voters grew no more patient | It counts as late, and the timeout doubles from the third on | With the old pass still there, four changes of leader, against about 16 |
| Each status counted short segments in four slow passes, and the search for misplaced ones made another five times a second | `SoundHolders` passes over those that no rule can fault | The count took up to 0.3 s in a second before. The search's gain was not measured alone |
| Each new copy parsed every broker's limit from the settings | Parsed once | 8% of the samples before |
| The first plan of a repair searched all brokers for every group at once, in code that had never run | So many looks in a tick | Not measured alone. One run lost its leader in the second when repair began |

**A wrong guess.** We blamed the planning of repairs from reading the code, and bounded it before we had a profile. It was under 2% of the samples.

**Why no test found it.** The simulator counts no processor time, and takes a minute for each second of such a cluster.

**Test.** `StarvedVotersTest.theLeadSettlesWhenEveryNewLeaderStallsOnce`, whose longest stall fails without the second change, and `SoundHoldersTest`. The others change only the time taken, which `bench/machines` shows.
