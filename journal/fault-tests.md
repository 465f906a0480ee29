# How are the promises tested?

## 4. The simulator

### The problem

The promises are about rare orders of events: a crash between a write and its sync, an answer from a node that has been
replaced. Real processes meet those seldom and never twice. We wanted the production classes, clients and Raft library
included, on one seeded thread from the first commit.

### What it models, and what it does not

| Question | Choice | Why |
| --- | --- | --- |
| Datagrams or streams? | Streams. A connection keeps its order and waits out a partition | The transport is TCP. Reordering within a connection would demand code for a fault that cannot happen. Reordering across connections, and repeats from resends, remain. A test can still drop or repeat one frame |
| An asynchronous disk interface? | No. Disk calls block, and a loop that makes them is simply late | Storage code reads top to bottom, and is the same on real files. What a loop sends after a sync is stamped with the later time, and is dropped if the process dies first |
| Crashes within a task? | Yes: the power can fail at the n-th disk change | A task is otherwise atomic, which would hide every order of write, sync and rename |
| Real threads? | No | So it cannot see a race between threads. See below |

Each seed draws a random subset of the kinds of fault, and the gaps between them. With all kinds always on, the cluster is
down for most of a run and the rarer paths are never reached. That is reasoning, and we did not measure it.

A seed costs about 1 CPU second (300 seeds in 265 CPU s, JIT included).

### The first run

Without faults the parts worked together at the first try, for f = 0, 1 and 2. With faults, 24 of the first 200 seeds
failed.

| Seeds | Symptom | Cause |
| --- | --- | --- |
| 19 | A shared group "skipped" messages | The test. It ended once every live member was at the end, while a crashed member still owned keys. It now waits for the group's own committed position, and then demands every message below it |
| 4 | A publisher got no acknowledgement after healing | A quiet reopen that timed out ended the publisher for good |
| 1 | A null pointer in the client | It looked like a missing check for an empty window, and that was our first guess. In fact a late outcome of the publisher's old identity had been taken for the new identity's first batch: a false acknowledgement |

The last is the argument for keeping assertions and null checks on. The checker had not flagged that bug in any seed. The
crash did.

### What it could not see

A node could join its cluster while its roles were still being wired. The simulator wires a node in one task, so no seed
showed it. It turned up on real processes, on an overloaded machine.

## 55. Faults on real processes

All runs here shared a 32-core machine with other work, at a load average of 50 to 200. They show bugs, and not speed.

### Cutting links without privileges

Nodes advertise the ports of a proxy, which must know who dialed. The first version looked each connection up in `/proc`.
One lookup took 90 ms and every link made its own. A partition of one node stalled publishers for 3 to 5 s, and once for
75 s, and healthy nodes were declared dead. Sharing one survey still delayed new connections. Now each node resolves
`localhost` to a loopback address of its own. The same partitions then stalled publishers for 0.7 to 1.1 s. We had first
blamed the client for all of it.

Part of it was the client. A node that is cut off goes on describing itself as a live broker, and a client that asked
that node never learned better. It now asks another when a broker disagrees. In `FailoverTest`'s partitions at f = 2, the
longest simulated wait fell from 2.2 to 1.3 s when the minority had the leader, and from 2.9 to 1.6 s when it could not
hear. It stayed at 3.3 s when the leader reached one node only. That is not solved.

### What the independent audit found

- A publisher could end with no unknown outcome to say so. Its oldest batch had never left, so it was reported lost, and
  yet the give-up timeout ended the publisher. Such a batch now gives its number back (`8169d29`).
- After a storm of restarts, no shard started on any node but the leader's. From the logs and the code, we think that four
  nodes each asked for the whole window of epochs, gave up after 200 ms and asked again. We reproduced the loop in the
  simulator, and not on real processes. The view's follower had the same flaw at 1 s. Both now wait longer each time.

The random simulation had found neither in 8,600 seeds. Its work costs no time, so a busy loop is never late.

### Do the tests notice?

Of six guards removed by `weft-testing/mutations/run`, the tests that we expected to notice caught five. The ring's
admission survived the overload tests: clients keep to their windows, so the ring never overflowed. A test with 200
connections on 8 slots was added for it. The generation check was caught by a unit test only, and not by 60 random seeds.

### Saving a large catalog

A snapshot encoded every closed segment on the root's loop: 1.6 s at 7 M. Encoding on another thread would need a frozen
copy. Instead each page of 256 segments keeps its encoded bytes until it changes, and snapshots share them. With 7 M
segments and 1,000 new ones, the table's part takes 13 to 19 ms (a throwaway program on `ClosedSegments`, at `4445fa1`).
The file is still written whole, 129 MB at that size, every 8,192 entries. That was not measured, and is the next limit.

## 56. Long runs

### Thirty minutes of faults

`weft-testing/soak --rate 3000 --data /dev/shm` at `8169d29`: six nodes, f = 2, 256 MiB of retention, on a machine at a
load average of 50 to 200. It staged 414 faults. All 5,409,000 messages were acknowledged and read, with none lost or
unknown, and `weft check` found no violation. Retention trimmed the first 5,081,752.

| Minute | 0 | 2 | 4 | 10 | 20 | 29 |
| --- | --- | --- | --- | --- | --- | --- |
| Resident memory of the node that never restarts, MiB | 164 | 326 | 503 | 506 | 478 | 484 |
| Its live heap, MiB | 18 | 33 | 45 | 41 | 47 | 45 |
| Its descriptors | 221 | 367 | 336 | 385 | 447 | 379 |

The clients' heap grew from 61 to 86 MiB after the first minute. The benchmark's timeline keeps about 20 KiB a second,
which is enough to explain it. At one look, in minute 21, the fullest broker had 273 MiB of segments.

The longest stall was 9.6 s. Two faults overlapped for up to 8 s, and this run still had the slow proxy of
[55](fault-tests.md#55-faults-on-real-processes). We did not find out which faults caused it.

### A hundred thousand seeds

`Simulation` ran seeds 0 to 100,429 at `e306be2`, on 121 two-core VMs, in six minutes. None failed, over 2,893,040 faults
and 218 M acknowledged messages. So the full run found nothing that the first seeds had not. It does not reach bugs that need
a slow processor, a real thread race or a long outage: a seed has six seconds of faults.

### Real power loss

Five two-core VMs ran a node each at f = 2, and a sixth ran the clients. A power loss killed a VM's programs and dropped
its unsynced writes. It tears no block.

| Commit | Load | Power lost on | Result |
| --- | --- | --- | --- |
| `65911b2` | `weft bench`, 5,000 messages/s for 42 s | One, two, and all five at once | 215,000 acknowledged and read again, 0 violations. The longest stall was 6.2 s |
| `e306be2` | `audit/record --seconds 200 --rate 500` | One twice, two, and twice all five, one just after another | 85,085 acknowledged, `audit/check` passed |

We did not run the build without its sync there, so only the simulator shows that a missing sync is noticed.

### Stalls

`bench/failover --rate 50000 --trials 3 --repairs 0 --targets shard,root`, just after `4445fa1`, at a load average of 60
to 120. These are not the product's figures.

| Stall in each trial, ms | Kill | Pause |
| --- | --- | --- |
| A shard's node | 103, 2,142, 139 | 273, 428, 274 |
| The root's leader | 738, 500, 560 | 506, 285, 439 |

We had guessed that a kill would always be the cheaper. But the peers of a killed node saw its connections close only 70 to
250 ms after the signal. In the trial of 2,142 ms the shard was taken over after 320 ms, and we did not find where the rest
went. At a load average of 200, killing the leader twice led to a second election, and to stalls of 2.1 and 2.6 s.

## 61. Fuzzing behind the checksums

### The problem

Every stored byte is behind a checksum, and a request is behind a tag that is a hash. Mutated bytes stop at those, so a
fuzzer on the outermost parser alone would say little.

### What was built

Four targets call parsers directly. Two more use the fuzzer's bytes as choices, and drive a whole simulated cluster:
`files` damages one node's copy of the stored fixture, and `requests` sends well-formed messages with odd values. Jazzer's
JUnit integration was not tried, because its agent would share a JVM with the simulator's tests. `mvn verify` replays
seeds with no agent.

| Target | `weft-testing/fuzz 40`, on a machine at a load of 60 to 130 | Found |
| --- | --- | --- |
| `batches` | 4.4 million runs | Nothing |
| `records` | 2.7 million | Nothing |
| `frames` | 1.0 million | Nothing |
| `shards` | 0.3 million | Nothing |
| `requests` | 137, and 1,003 more on random bytes with no agent | Nothing |
| `files` | Stopped at the bug. With no agent, 64 of 1,959 random inputs failed | One bug |

### The bug

The header of the root's log is a record at segment 0 and offset 0. The CRC of no bytes is 0, and so is the mix of that
place. So zeroing the header's length and checksum makes an intact, empty record. The node then crashed on a truncated
header at every start, where it should have restored its log from the other voters. A segment's header in that place did
the same. Both now count as damage. After the fix, `weft-testing/fuzz 100 files` passed 1,231 runs.

### What was wrong at first

- Counting what `requests` reached showed that only 13 of 160 runs had any batch ordered, since its sequence numbers were
  random. It now sends the right value five times in six.
- Tracing comparisons held the cluster targets to about 3 runs a second. They now run without it.

## 87. Running the tests side by side

`.ci/run` took 735 s on 32 cores and `mvn verify` 15m30s on two, with one test at a time. A profile of four of the longest
simulations (async-profiler, `itimer`) was flat: no method had more than 2.2%, and the compilers had a fifth. So there was
nothing cheap to remove, and the gain had to come from using the other cores.

| Change | Why |
| --- | --- |
| One JVM for every four cores | A test of real nodes keeps several busy |
| Three simulations of one class at once in each | The longest class set the total. It also uses both cores of a small machine, with no real nodes beside it |
| Nodes and commands in tests run on the first compiler only | They end before the second pays off. The audit and CI's other steps still use both |
| `freePorts` holds the UDP ports of the same numbers | It checked and let go, so two JVMs could pick one port while a node was down |
| CI's five steps run at once from eight cores up | They share nothing but the launcher's build, which is made first |

No test's limits, seeds or workload changed for this.

There is no clean figure. Every run was at idle priority on 20 cores, beside other work that kept the load average between 30
and 100. There `mvn verify` passed in 8m38s, using 42 minutes of CPU, and later took 11m49s within a `.ci/run` of 975 s.
Neither was run serially for comparison, and nothing was timed on two cores.

## 230. Auditing the new promises

The audit knew only the promises of release 0.1. It took any exit status 1 for a refusal, had no slow nodes, and its heavy
scenarios saw 5 and 7 faults, because each fault waited for gigabytes of repair.

| Question | Choice | Why not the other way |
| --- | --- | --- |
| More faults under heavy load | Four short kills, pauses, cuts or slowdowns after each long fault, before the wait for repair | Less retention would shorten repair, but also lighten the test. Faults that lose no data need no wait |
| Old clients in an upgrade | Two sets of classes, and processes that take turns between the builds | One set could use no new call, and tested no new client against old nodes |
| A Kafka record that may be stored twice | Its acknowledged position is the real one, and the others are repeats that must not pass a later record | Dropping such producers from the merged log would hide them from every reader's rule |
| Hidden damage | Wait for a round of the scrub and a healthy status, and then destroy f other nodes | Watching the flipped byte depends on the layout of files, and a flip beyond a segment's end is never repaired |
| Kafka's silent pass over trimmed records | Allowed only below the log's start, and counted | The manual allows it. On a busy partition it was up to 45 records at a time, after a reset |

`audit/run --scenario f2-heavy --seconds 150 --seed 4` then had 40 faults and 3,692,121 acknowledgements. It failed, through two
mistakes in the new clients. A member committed a position from before a seek back. And Kafka's reader asked for the end offsets
after every poll, which waits 500 ms behind the long poll of an idle partition. It now asks only when it has nothing to read.

### Why a Kafka reader is slow to catch up

On separate machines, a heavy run of release 0.1 twice left a Kafka reader short of the end after 180 s. Those records are gone, so
this is inferred from the run above, on a busy machine, for the reader of `__weft_log`:

| While | Fetches a second | Records a second |
| --- | --- | --- |
| 22,000 a second are published, under faults | 9 to 37 | 1,400 to 10,000 |
| Nothing is published | 95 | 28,000 |

Java's consumer has one fetch in flight, of 1 MiB for each partition, and each fetch begins with a read barrier at the root. So
it falls back to the trim point, and has 930,000 records to read when the load ends. That takes over 180 s once a fetch takes
55 ms, as it may on a link that other readers fill. `audit/pace` now shows whether a reader was slow or had stopped. Skipping the
barrier for a fetch that is far behind was not tried.

## 380. Auditing what happens at the trim point

**A false alarm.** An upgrade under `retention.time` reported `group-skip` 301 times. The group was first opened after the upgrade, when
the log's start was between 5,884 and 8,367. It got 8,367 first and missed nothing from there on. The rule had taken every group to
begin at the start of the recording. It now takes the lower of the group's first message and the start that was told just after its
first open. Treating such a group as one that has met a trim would have been simpler, but would have ended its checks for repeats.

**A blind spot.** The audit's Kafka consumers kept up or fell far behind, and none had a reset policy. So no offset lay just below the
trim point, where the summaries are least sure. Two consumers now resume there again and again, one of them with `latest`. The last
try works for 35 s between two polls. At 7705fb35, which answered a doubt with "out of range" and steered the reset for 30 s:

| Run | Out of range with no loss | Kept records that the slow consumer skipped |
| --- | --- | --- |
| Three brokers, `retention.bytes=4MiB`, three kills | 24 near the trim point, and 11 for running consumers of a quiet topic | 830 to 1,171 in each of three partitions |
| `f1-tls-trim` from release 0.1, with one `admin trim` soon after the upgrade | 106 | 30,674 to 43,265 in each of four |

Since 035ee082 a doubt is never out of range, and the first run passes.

**Cost.** A scenario needs about 8 cores. On 4, `f2-tls-bytes` never got to its first fault, and the root changed its leader 158 times in under 7 minutes.

## 381. The audit after the last fixes

All eight runs of `audit/run --seed 10291`, four clusters at a time on 32 cores, with 170 s of faults each (40 s for the last).
The machine was overloaded, at a load of up to 230. **Both rounds failed.** No rule found an acknowledged message lost, repeated or
out of order. But a scenario that gets stuck has no final read, so it shows less.

| Scenario | At 61151253 | At 5e6c5683 | Acknowledged there | Node faults |
| --- | --- | --- | --- | --- |
| `f2` | Pass | Pass | 448,463 | 10 |
| `f1-time` | Pass | Pass | 401,535 | 14 |
| `f2-tls-bytes` | The checker crashed | Pass | 539,000 | 11 |
| `f2-heavy` | Readers hung | Pass | 5,083,885 | 35 |
| `f2-crowd` | Repair did not end | Pass | 3,433,192 | 15 |
| `f1-tls-heavy` | Readers hung, and `reader` 4 times | **Fail:** `reader` 5 times | 6,288,927 | 31 |
| `f1-tls-trim` from release 0.1 | Repair did not end | **Fail:** `stuck`, `incomplete`, `early-loss` | 1,072,602 | 15 |
| `f2` from release 0.1 | Pass | Pass | 238,471 | 20 |

The second round also killed or paused clients 741 times. It excused 4,534 passes of a trimmed record by Kafka's consumers that were not
told (6,243 in the first). One record may count several times.

**Separate machines** passed at 61151253, and were not run again: five servers and a relay, 3,923,979 messages acknowledged, 29 faults, and 814
such passes. Power was cut 14 times, 5 of them on all servers at once.

### What the first round found

- **Readers hung on an idle log.** Restarted from a copy of its disks, the cluster served everything, so the fault was in memory. Three guesses
  were wrong: the memory for reads from the disk, the background budget, and the index's cache. `audit/run --scenario f2-heavy --seed 10291
  --seconds 25 --fault pause` showed it again. In the relay's heap, all 18 assemblers had a window to start, held no memory, and waited
  for nothing. Each had been refused spare memory, and no release woke it. Fixed by 3e9e9c51.
- **Repair's fetches timed out** behind those of readers that were catching up. Fixed by 5e6c5683.
- **The recorder** noted a second result for one Kafka restart, which the checker could not read. Without those three lines the record passes.
  The second round has that fix.

### What still fails

No limit or rule was changed for these.

- **Repair is slow on a starved machine.** 90 s after a wiped node was started, 135 segments still lacked a copy. No copy failed, and
  the node gained a steady two segments a second, or 1.3 MB/s. It copies one at a time. The scenario ends there, so neither round reached its
  `admin trim` after an upgrade.
- **Kafka's consumers passed trimmed records untold before any fault was injected.** Each went on from just after the log's start, so no kept record was
  skipped. The manual allows that when retention cannot wait, and here its allowance of an eighth of 1 GiB lasts a few seconds. The record does not show
  that this was the cause, and the audit excuses it only near a fault.
- **One message was given up after 29,955 ms of its 30,000.** The manual counts the timeout for a batch and the audit for a message, so it
  had probably joined a batch that was already open. It was reported as lost, and no reader got it.

The upgrade scenario was then run once more with the same seed, without the other clusters, to reach its trim. It passed, with 783,396 acknowledgements, and the trim took 11 s. That does not undo its failure on the overloaded machine.

## The audit of 0.3, and of 0.4 with credit and the topic index

Both ran all seven scenarios on one 32-vCPU machine that other work kept at a load of 80 to 150.

| | 0.3 (d17d22c1), seed 731917 | 0.4 (ec8f6a02), seed 24909 |
| --- | --- | --- |
| Acknowledged, and delivered | 15.0 M, 114 M | 16.6 M, 107 M |
| Latest offsets that were too high | 133 of 3,204 | 0 of 3,412 |
| Lags that were estimates | 1,446 of 3,093 | 0 of 2,120 |
| Kafka's offsets held against a count of the records | | 1,331,852, none wrong |
| Scenarios that failed | 1 | 3 |

On 0.3, `f2-crowd` failed its rule for a partition's bounds four times, in one answer. That was not traced, since the topic index replaces the code.

The audit took offsets for positions. Now consumers record both, and `audit/offsets.py` counts each partition's records by itself, checks every offset against that, and turns
offsets into positions for the other rules.

### What failed on 0.4

| Scenario | What happened | Verdict |
| --- | --- | --- |
| `f2` | Bits were flipped on two nodes, and 58 s later two others were wiped. One segment's last copy was damaged, and the log stopped and said so | The test was wrong. It slept for as long as a round takes at `scrub.rate`, but the scrub yields to publishers, and that node's round took over 70 s. It now waits for two complete rounds by a new metric. A reviewer agreed, and found that the first form also counted rounds that a busy broker cuts short. It was not ruled out that the index's writers make the scrub yield more |
| `f1-tls-heavy` | 82 records were acknowledged to Kafka's producer with the offset -1 | All had been trimmed by then, which the changelog allows and 0.3 did not do. [It is fixed](trimmed-retry-has-no-offset.md) |
| `f1-tls-trim` | 50 s after all nodes had been killed, an admin's trim failed as "accepted", and could not say which groups lose messages. It happened 50 s after it was asked for | The command [now waits](bugs/retention/trim-outwaits-full-disks-and-admins.md). But a replay of one sample's stretch should not take that long. Not traced. The likely cause is that digests of old batches are fetched within the background budget |

## The audit of e21b46d7

`audit/run --seconds 150 --seed 846276`, beside the whole test suite. `f1-tls-heavy` failed, and was not run again. No acknowledged message was lost in it.

| Violation | What is known |
| --- | --- |
| `late-retry`, 3 times | The checker was wrong. One batch of two records was stored at 1,718,095 as all nodes were killed, and never answered. Its retry was stored at 1,847,831 and acknowledged with that copy's offsets, and the next batch followed at 1,870,518. No consumer had numbered that stretch, so the checker could not place the offsets, and took the first copy of the second record for the acknowledged one. The other two were one batch of three, at 3,018,536 and 3,047,918. Now it allows for any copy where it cannot place the offset, and is unchanged where it can |
| `reader` 142, `edges` 47, `false-reset` 59, `reset-skip` 20 | The checker was wrong. It numbered only the records that some reader had seen, so in a stretch that was trimmed unread it placed offsets up to 700,000 positions too low. Counting acknowledged records too left 2 of the 268. Both lay in stretches with three or four unread records of unknown outcome, where an offset has no single position. It now gets two bounds there, and the same record passes |

## Every byte, after the work on speed

One process had about 660 publishers, 16 readers (whole, filtered, replaying and in a group), and Kafka's producers and consumers. Values had 0 bytes to 8 MiB, mostly near
the sizes at which buffers and frames change, and batches up to 16 MiB. Every byte, position, offset and outcome was checked. Nodes were killed, paused, cut off and wiped, on JDK 17.
No power was cut. The nine runs took 39 minutes, with 9.3 million messages and 11 GiB, on a machine with 3 to 9 times more work than cores.

| Commit | Clusters | Result |
| --- | --- | --- |
| cc4ecee4 | 4 nodes, and 22 | The reads passed. The check at the end failed, and says nothing: it wanted a Kafka producer's order across partitions. With that corrected, it passed in all later runs |
| cc4ecee4 | 3 nodes and 2 relays, TLS | No wrong answer. But some publishers fell 30 s behind a healthy cluster, and 47,367 messages were reported lost, truly. **The cause was not found.** That load did not do it again in two runs. In one of them the client's loops waited up to 85% of the time for a processor |
| dcd9a03b | The same, and 5 nodes whose disks were made nearly full in turn, so that copies moved during the faults | Passed |
| 0c320d71 | 22 nodes with TLS, and 5 of 512 MiB with 2 relays | Passed |
| 95dc3498, 7d60064c | 3 nodes at up to 45 MB/s, and 3 with 2 relays and TLS | Passed |

In the first run, one of Kafka's consumers took over a minute to catch up by about 700 MB, though the load had fallen to a trickle. That was not traced.

## The audit of e6d5ee68

The same command and seed, at a load of 200. Six scenarios passed. In `f1-tls-heavy` two Kafka producers never finished, because [some of their retries were never answered](trimmed-retry-has-no-offset.md).
With the fix for that, 70a4faf0 passed the scenario in its one run, on a less busy machine.

## Publishing and reading, before release 0.4

Two runs at ef83f1e5 had three nodes and a relay, messages of up to 8 MiB with every compression, and kills, pauses and trims. The first raised 12 alarms among 244,757 messages, all after a client's pause of 7 s.
Its groups never committed, so they went back to their start, as the manual says. With commits, the second had no violation among 363,749, but did not draw that pause.

## Named faults and their tests, as of 0.6

Most run with both f = 1 and f = 2. A name may be cut short.

| # | Fault | Tests |
| --- | --- | --- |
| 1 | A batch is withheld while many others pass | `PushbackTest.aWithheldBatchDoesNotSlowOthers`, `PushbackTest.aRingTakesNoMoreThanItsSlotsFromACrowd` |
| 2 | A new publisher's second batch arrives first | `GapTest.secondBatchOfANewPublisherArrivesFirst` |
| 3 | A batch arrives just before or after it is given up | `GapTest.missingBatchArrivesJustBeforeOrAfterItsPublisherGivesUp`, `GapTest.batchAndItsGiveUpAreBothHeld` |
| 4 | A write fails after the batch was seen | `GapTest.heldBatchWhoseSegmentClosesIsOrderedOnceWhenResent`, `TakeoverTest.releasedBatchWhoseSliceNeverCommitsIsOrderedOnceWhenResent` |
| 5 | An acknowledgement is dropped, and the shard killed | `TakeoverTest.committedBatchWhoseAcknowledgementIsLostKeepsItsPosition` |
| 6 | A node dies at each step of a batch, and then its successor | `FailoverTest.noPositionIsReissued`, `GatheredShardsTest.noPositionIsReissued`, `ProcessFaultsTest` |
| 7 | A paused node wakes after it was replaced | `FailoverTest.aNodeThatWakes`, `GatheredShardsTest.aSilentLeader`, `ProcessFaultsTest` |
| 8 | Partitions of every kind | `FailoverTest.theConnectedSide`, `StallTest`, `ProcessFaultsTest` |
| 9 | f disks are destroyed, again and again | `StorageFaultsTest.acknowledgedBatchesOutlive`, `ProcessFaultsTest` |
| 10 | A node returns with an empty or old disk | `RestartRuleTest.aVoterWithAnEmptyDiskDoesNotVote`, `RestartRuleTest.aVoterWithAnOldDiskDoesNotVote`, `StorageFaultsTest.aBrokerWithAnOldDisk`, `ProcessFaultsTest` |
| 11 | Power is cut everywhere, and writes tear | `StorageFaultsTest.everythingAcknowledged`, `LightLoadTest.aLoneCopy`, `DiskStoreTest`, `GarbledBlockTest`, `RestartRuleTest.powerCutsEverywhereNeedNoOperator` (f = 2). With a voter that stays down: `StartWithoutTest`, `StartWithoutCommandTest` (f = 2) |
| 12 | Bits flip on a minority | `StorageFaultsTest.flippedBits`, `RestartRuleTest.damageOnAMinorityIsDetectedAndRepaired` (f = 2) |
| 13 | A slow disk or link, and full disks | `StorageFaultsTest.trafficMovesAway`, `StorageFaultsTest.fullDisks` |
| 14 | A publisher idles past expiry, or wakes after its successor | `IdentityTest.frozenNamedPublisherIsFencedByItsSuccessor`, `IdentityTest.onlyIdlePublishersWithoutANameExpire`, `PublisherTest.anIdlePublisher` |
| 15 | A million publishers come and go, and all reconnect at once | `IdentityTest.churnOfAMillionPublishersLevelsOffAndEvictsNobody`, `PushbackTest.publishersThatAllReconnectAtOnceKeepTheirIdentities` |
| 16 | Three times the capacity, and stalls and bursts on thin links | `PushbackTest.atThreeTimesCapacityMostOfItIsUsedAndQuietPublishersGetThrough`, `FlowControlTest.overloadWaitsInTheClientsAndQuietPublishersHardlyNotice`, `OverloadTest`, `StarvedClientTest` |
| 17 | Readers stop reading their sockets, or replay old messages beside the tail | `ReaderTest.stuckReaders`, `DeafClientTest`, `BackgroundWorkTest` |
| 18 | A group rebalances with commits in flight, and a paused member wakes | `GroupTest`, `RebalanceTest.aPausedMemberHearsThatItsKeysAreLostAndCannotCommitThem`, `RebalanceTest.laggingCommitsSkipNothingWhileMembersComePauseAndDie` |
| 19 | Wall clocks step by hours | `StorageFaultsTest.steppedClocks` |
| 20 | Bad frames, and a node of another cluster | `PublisherTest.aMalformedFrameClosesOnlyItsOwnConnection`, `TransportTest.badFramesAndStrangers` (no cluster) |
| 21 | The cluster is replaced or recovered under its clients | `HistoryTest.everyKindOfClientFailsWithTheCause`, `HistoryTest.aClientThatNamesNoHistoryIsNeverAcknowledgedFalsely` (f = 1), `KafkaHistoryTest` |
| 22 | One node has other settings, and leads | `OddNodeTest` |
| 23 | Retention passes over a quiet topic, and its consumers restart | `KafkaBoundsTest.aGroupOnAQuietPartition`, `KafkaBoundsTest.aGroupsLag`, `LagTest`, and `weft-kafka/interop/run quiet` with real clients |
| 24 | Commits or another program take the last bytes, and the nodes restart | `FullDisksTest` |
| 25 | Every limit is used on a small node | `MemorySharesTest`, `MultipliedInputTest`, `ReturnedMemoryTest` (f = 1), `SmallNodeTest`, `KafkaMemoryTest`, `KafkaWideRequestsTest`, `UnreadAnswersTest.aPageIsSmallAndNoNodeStops` (f = 0), and `weft-testing/limits` for all at once |
| 26 | A node is slow but alive, by disk, delay, loss, link or processor | The leader or a shard's owner: `SlowNodeTest`. A broker: `FlowControlTest.aSlowBrokerIsRoutedAround`, `SegmentWriterTest.aSlowReplicaCostsAFewSyncsOnceAndThenNextToNothing`. A relay or an index server: `SlowSourceTest`, `SubscriptionTest`. In the status: `SlowStagesTest` |
| 27 | Damage under the page cache, and in open segments | `HiddenDamageTest` |

These are the fuzzer's targets. `mvn verify` runs each target on its seeds and on any saved finding, and the first four on fixed mutations too.

| Target | Input | Must hold |
| --- | --- | --- |
| `frames` | A socket's bytes | The same frames however they are cut, in little memory |
| `records` | Any record of the wire or the disk | It is refused, or survives a round trip |
| `batches` | A batch | If a broker takes it, readers and filters get through it |
| `shards` | A checkpoint's contents, past its checksum | It takes little time and memory |
| `http` | The body of a POST | It is refused with a reason, or means what it means to a plain JSON parser |
| `files` | Damage to one node's files | The cluster starts, and gives back everything |
| `requests` | Well-framed client messages with odd values | No node stops, and other clients carry on |
| `kafka` | Every request that the Kafka listener offers, with odd values and wrong bytes, sent to a real node | The same. The fuzzer does not see that node's coverage |

`limits` also fails if a node ever has over 1 GiB resident, or if its memory still grows by a tenth in the last quarter. `weft-testing/links` prints the bytes and packets on the links of 48 simulated brokers, by service.
