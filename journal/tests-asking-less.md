# Some tests were changed or left out after they failed

**Found by** a reading of the journal and the history.

**How it showed.** A test that no subscriber moves when all relays are a little starved failed, and was left out ([293](reading-the-log.md#293-a-lost-wake-up-and-a-starved-repair)). Written anew, it had needless moves in up to half of the runs in which the servers stop often and out of step. Other tests were made to ask less.

**Cause.** A subscriber left a server that alone seemed slow, and five quick echoes of the others were enough for that. When all stop now and then, that happens by chance.

**Fix.** While its server may be slow, a subscriber asks three others at each probe, and decides only after 30 of their echoes. It also remembers each server's worst echo for 10 s, and stays if two others have been nearly as late.

A client also gives a broker that was just added an even share of a light load for 10 s. Before, it got 138 of 3,000 batches, where the original test asked for over 200.

| Test or rule | Now |
| --- | --- |
| `aNewBrokerIsUsedAtOnce` | Restored as it was, with today's client. The case with a client of 0.1 stays too |
| `ScaleTest` | One second of one seed passed or failed by chance. The same bound now also holds for the busiest of 15 single seconds, so a burst shows |
| `LossRecoveryTest.whatIsStillInAJournalIsNotGivenUp` | It stopped at the first seed that staged its case. Now all 32 run and must keep the data |
| `FeedTest` | The cases on what a filtered reader gets run with the default settings again, as well as on relays. Those on stripes and on relays' own work stay on relays, since a reader with the defaults does not use them |
| `LaneSteeringTest` | Not restored in full. The original slope is back with its upper bound of 15 ms, as a queue on a link. Its lower bound of 5 ms is not met: the lane holds 4.5 ms. A disk's own queue is allowed 65 ms on purpose |
| The audit's `group-skip` | Unchanged. The first rule took a group to begin before it existed, and `test_checker.py` plants real skips that the present one finds |
| The audit's `outcome-order` | Unchanged. Kafka's client orders its own callbacks, and their offsets must still be in order |
| The audit's `admin trim` | Unchanged. It is repeated after the refusal that the manual tells an operator to repeat it after |

[The manual](../docs/testing.md#where-a-test-asks-for-less-than-the-aim) lists the tests that still ask less than their aim. Each miss costs only time.

**Test.** `BusyServersTest`, and those in the table.

**Cost.** A subscriber leaves a slow server about half a second later, and up to 10 s later if two others have just been as slow. It sends up to two more echoes at each probe meanwhile.
