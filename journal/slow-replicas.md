# What does a writer do about a slow replica?

## 21. When a writer leaves a replica

Every record waits for all f+1 replicas, so one silent replica stalls a writer until it moves. The goal is 300 ms for
clients, which leaves the writer about 100 ms. But a move rewrites the whole backlog, so moving under overload adds load.

### First try

A replica was stalled after 90 ms, if the quickest other one took under a quarter of that. Each move beyond f doubled the
patience. In the simulator this left a paused replica within 150 ms and stayed calm when all disks were slow.

On real processes it stormed. With `bin/weft bench --seconds 8` at full speed on a fresh five-node cluster on tmpfs, with
the machine's load average at 45, ten writers moved 26 times in five seconds. We had guessed that a busy machine slows all
replicas alike. It does not: the local copy skips the network and stays quick, so the others look bad beside it.

### The choice

The patience is now also three times the longest sync that the writer has seen of late, fading by half in two seconds and
capped at 1 s (`c0a886b`). Twelve later runs at load averages of 65 to 95, with ack p99 up to 4 s, had one move between
them. They ran at fixed rates, so this is not a like-for-like comparison.

The cost: after a spell of slow syncs, a real failure is noticed late by the writer, and the root's failure detector ends
the stall instead.

A replica that is slow but below the patience needs a second rule, which acts on its average after about a second. It is
tried again after a pause that doubles, so a disk that is slow for good still gets some seconds of traffic every two minutes.

### Full disks

The whole-cluster test of full disks failed at first: nothing was acknowledged after a trim. A writer was let back only with
an eighth of the reserve free on top of the reserve, which was more than the trim had freed. The margin is now half a
segment. The same test then showed that a disk filled by something else went unnoticed for 16 MiB of appends, so free space is
now measured every 50 ms as well (`ee3af21`).

## 210. Hedged writes

Unless they say otherwise, figures are simulated.

**Problem.** Every record waits for all f+1 replicas. A writer left a frozen one after 90 ms, and a slow one only when it was eight times
slower, and over 20 ms, for a second ([21](slow-replicas.md#21-when-a-writer-leaves-a-replica)). A full link got 2 s. So one slow disk set the p99 of three writers, and with
them of every publisher. The verdict rested on ten time constants, two probes and four counters.

### The design

A late chunk is also written to a spare segment, and is reported wherever it is whole first. Nothing changes in what is sent or stored, so old nodes
take part. **It is safe** because the report is the only source of a reference, and needs all f+1 replicas of one segment. The loser is bytes that
nothing refers to, which segments already had. `spec/hedging.pml` checks that, and finds four ways to get it wrong: counting copies across
segments, reporting the other segment's offset, reporting both, and taking the last reference for the highest.

The spare stays open as a detour. Moving for good at each hedge would cost three root commands and a view change for each, and even
a healthy simulated writer finds a replica late about twice a second.

Hedging takes the hurry out of the verdict. A replica is avoided when a running sum of *its time less twice its rival's* passes 100 ms, as in
a CUSUM test. Noise drifts that sum down, and a lasting difference drifts it up.

`SegmentWriterTest -Dweft.seeds=30`, at 2507281: four writers, syncs of 0.3 ms, and a root that notices nothing. The usual p99 from append to report is 3.0 to 3.5 ms.

| Fault on one replica | Worst p99 from 1 s on, over the usual | Longest wait, ms | Most moves in 15 s |
| --- | --- | --- | --- |
| Syncs of 25 ms | 1.13 | 14 | 6 |
| Syncs of 3 ms | 1.13 | 18 | 6 |
| 30 ms each way | 1.13 | 16 | 6 |
| 2% loss | 1.13 | 11 | 9 |
| A link of 250 kB/s | 1.19 | 17 | 6 |
| A tenth of a processor | 1.13 | 19 | 6 |
| Paused | 1.10 | 10 | 9 |
| Killed | 1.13 | 7 | 4 |

A pause used to cost 90 to 150 ms, which `SegmentWriterTest` asserted.

### What went wrong on the way

The cluster here is `UnevenCluster` at 70%, which loses two of 24 brokers. The figure is the ack p99 in the last four of nine seconds, on two or three seeds,
with the publisher of fcae3e0.

| Version | p99, ms | Hedged, MB of 360 | Of which won | Moves for slowness |
| --- | --- | --- | --- | --- |
| Blame only where a hedge beat the replica | 204 to 420 | 14 | 18% | 1 or 2 |
| The running sum, with a tolerance of 100 ms and 8 patiences | 251 to 421 | 15 to 18 | 20% | 0 to 2 |
| That, and a lost hedge counts 16 times | 114 to 325 | 6 | 10% | 0 to 3 |
| That, with 2 patiences (the choice) | 85 to 176 | 4 to 5 | 12% | 4 to 11 |
| That, with none | 74 to 154 | 4 | 6% | 10 to 13 |

- **Where everything queues, hedges lose and do harm.** They share the writer's own link. A plain budget of 3% was enough to tip that cluster over.
- **Hedges alone find no slow machine there**, for the same reason. The other replicas of the same append are evidence that costs nothing.
- **Less tolerance follows capacity better, and moves more.** With one patience, the overloaded case of `UnevenBrokersTest` made 19 to 24 moves, where 20 counts as a storm.
- **Writing the backlog again at each move** sent 4.4% of batches twice in that case. Letting a slow replica finish made it 2.2%.
- **We meant to drop both probes.** With syncs of 60 ms, a paused replica then cost 614 ms, since delay alone cannot tell a freeze from a queue. One probe stayed.
- **One long sync must not convict.** When a shared disk stalled for 400 ms, the replica that happened to be mid-sync was left. Now a sync adds half of the tolerance at most.
- **Avoiding a replica that cannot be spared never ends.** On exactly f+1 brokers the writer rewrote the same chunk for ever.
- **On five real processes and a machine with a load average of 70**, there were 2 moves in a run up to the peak, but hedges added 4% to the bytes and one in eight won. An overdue
  chunk was then hedged whatever the budget. Now it must also have been overtaken, or its replica be frozen. That left 2.2% and one move. The fine for a lost hedge
  was also waived whenever the hedge had overdrawn the budget, as large ones do, and no longer is.

### What it costs

- Open detours pin files, so where `retention.bytes` limits the size of segments, they are now half as large.
- A writer is connected to its spares' replicas too.
- A detour gives up a rack only for an overdue chunk. If one whole rack is always over twice as slow as the others, a writer will keep trying its brokers in turn, at doubling pauses. That is reasoned, not measured.
- With f = 1 the only other copy is the local one, which is no rival. There only hedges that win can convict.

## The states of a replica, as of 0.6

| A replica is | When | The writer |
| --- | --- | --- |
| Late | It is behind the other replicas now | Sends new records by the detour |
| Avoided | It has cost much time in all | Leaves it out of new segments for a while, and for longer each time |
| Down | It refuses appends, is full, drops the connection or stays silent | Uses it again only once it says that it has room |

To tell a frozen replica from a long queue, the writer probes it on a separate connection. A detour keeps the copies in as many racks as before, or in two if the record is overdue. If a whole rack falls silent and two others are left, the writer leaves it out at once, ahead of the root's verdicts.

For placement, machines that are down still count, because a failure must not make new data less safe. Writers do not spread in a small cluster or on one host, where all copy sets would share the same links.

A reader asks the next replica as well if the first stays silent. A replica whose answer is flowing does not count as silent, since the slow link may be the reader's own. Each record's checksum covers its segment and offset as well as its bytes. So the reader notices a record from the wrong place just as it notices a damaged one, and tries another replica.
