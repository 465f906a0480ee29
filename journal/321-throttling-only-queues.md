# 321. Throttling only queues

## The problem

A lane closed its window when its delay passed twice the least that it had ever seen. It could not tell a slow disk from a queue, so it had three more rules: a
queue kept for fast lanes, a best rate, and a count of starved windows after which it raised its target. That took 2.5 s. The window also counted batches that were
stored and only waited for their order, so storing stopped whenever ordering did. When ordering came back the windows had opened, and the backlog made queues of 450 ms.

## Options

| Option | Result |
| --- | --- |
| Halve the window, and see whether the delay follows | Not built. On a disk it settles at half of the peak |
| All lanes vary their windows in step, by the time of day | Not built. It needs many periods, and the aim is one second |
| **Measure the base: a sync on the quickest replica, which is the local one, and a ping** | Chosen. It fails towards throughput, and replaces the three rules |

A disk's own queue then counts as base. It is cut only beyond 48 ms and 4 MiB, so on overloaded disks quiet publishers still wait about that long.

Simulated, at three times capacity. The aims are 0.9 of capacity, and a p99 for quiet publishers within twice its usual 24 to 30 ms.

| Version | Acknowledged | Quiet p99, ms |
| --- | --- | --- |
| The new base, and a window for unstored bytes | 0.86 to 0.92 | 52 to 55 |
| No closing while the lane has under 16 batches | 0.97 | 85 to 87 |
| In its place, a window of at least 16 batches, and 1 ms allowed in place of 4 | 0.91 to 0.94 | 44 to 46 |
| 20 batches | 0.73 to 0.95 | 44 to 938 |
| That, and it opens only to three times what is used | 0.88 to 0.95 | 44 to 46 |
| 24 batches | 25 seeds of 30 meet both aims | |
| That, and it closes in full proportion, once for each delay | Median 0.96, least 0.91, on 30 seeds | Median 1.55 times, worst 1.97 |
| **The same, once in two delays** | 30 seeds of 30 meet both aims | |

The collapses at 20 were a broker that had been in quarantine. Its window opened while it was idle, and then it was the only one with room. The last five misses were the flood at
the start of the overload, which made writers move. A window that always stays near its use cured those too, but would slow every burst on a fast disk.

Steering once for each delay swung at 93% load, and a pause at 85% then missed 100 ms on 3 seeds of 30.

`LaneSteeringTest` now tells the limit which part of a delay is the disk's, and is back at 1 s.

## On real processes

`bench/failover --retention 2GiB --rate 700000 --trials 1 --repairs 0 --seconds 2 --targets broker,root`, six nodes on one disk of an idle 32-core machine, JDK 25, three runs of each in turn.

| Longest stall of a publisher, ms | 4a474fc0 | 65e61bea |
| --- | --- | --- |
| No fault | 606, 641, 1,409 | 939, 1,195, 555 |
| A broker killed | 91, 1,165, 1,594 | 1,121, 1,752, 745 |
| A broker paused | 640, 839, 498 | 259, 133, 928 |
| The leader killed | 1,063, 1,206, 338 | 349, 1,103, 1,227 |
| The leader paused | 1,737, 1,158, 1,170 | 1,347, 2,012, 1,300 |

**No gain shows, and we guessed wrong** that the old limit held a new cluster at 300,000 a second. With no fault, both versions had a p99 of 1 to 13 s and acknowledged 398,000 to 855,000 a second. So on that disk this rate is
an overload and not 85% of capacity, and a publisher's "stall" is its wait behind the backlog, in the generator too once that has 512 MiB under way. Readers, which show how long the order stood still, stalled for 33 to 491 ms.

## Where a leader's failure goes

From the nodes' logs of those runs, and of others on tmpfs and 8 cores. Times are in ms.

| Step, when the leader is paused | 700,000/s, first time | 40,000/s, first time | 40,000/s, third time |
| --- | --- | --- | --- |
| Silence and the election | 152 to 276 | 150 | 128 |
| Until the shards' move has committed | 33 to 65 | 59 | 4 |
| Until the last standby has taken over | 12 to 46 | 97 | 16 |
| Until the last publisher is answered | The backlog | 127 | 7 |

The bound is the last column, 155 ms, of which 125 is the election's timeout. The rest is code that runs for the first time: in its first 450 ms a new leader linked 164 lambdas, and
each new owner about 30. Neither a fixed, touched heap nor the quick compiler alone removed it. On 8 cores the compilers took 38% of all processor time, and collections paused nodes for up to 68 ms.
[Cold code](cold-code.md) has the cures that were tried. **The aim of 250 ms is missed for a node's first failover.**
