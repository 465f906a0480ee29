# What do separate machines say about 0.7?

## First question

Written before the run. When 450 brokers of one core lose a rack, which work holds up the leader, the sequencers and the brokers, and does release 0.4 on the same machines really stall for under a second?
One machine cannot run 450 nodes without starving them, and the simulator's costs must be set from a real profile. The voters, the sequencers and a few brokers are profiled in slices of 2 s.

## Second question

Written before the run. With the leader's remedies behind one gate, what do a lost rack, a paused rack and a lost leader stall on 450 brokers, after a calm step and after an overload? Is any running node still declared dead?

## Third question

Written before the run. Now that readers leave full relays, does Kestrel's full size make every delivery for ten minutes with failures, at 60% of the links? Only separate machines have 64 relays whose strength changes as they run.

## The answers for 450 brokers

The layout is [that of 0.6](five-hundred-machines.md), with 2,160,000 messages a second at the faults, and JDK 25. Each column is one run. No run had a violation, or a lost or unknown message.
Cells are the slowest ack in ms, in the usual client and in the worst. In the first two columns the worst client had lost 58% of its processors.

| | 0.4 | Before, at 61941c18 | With [the gate](remedies.md), at edd1145c | The same after a step of 3.6 M/s |
| --- | --- | --- | --- | --- |
| A rack is killed | 553, and 10,551 | 762, and 1,352 | 541, and 967 | 440, and 868 |
| The leader is killed | 573, and 14,680 | 350, and 1,442 | 1,491, and 1,581 | 705, and 774 |
| Running nodes declared dead | 199 | 127 | 45, of which 23 had been paused | 2 |
| Changes of leader with no fault in it | Not counted | 2 | 3 | 0 |

- **The 6.5 s of 0.6 did not repeat** after a calm step, so nothing shows that 0.4 was better. The code before the gate was not run after an overload.
- **The lost leader may have become slower.** A new leader now tells the shards' owners directly, which is a guess at the cause.
- In the third column another rack was then paused for 10 s. That cost 1.6 s, and its return 5.5 s and the three elections. The leader's profile showed the cause, which is mended. The tunnels of four machines broke around then.

The last two mends, and sparing a node that answers the leader, were not run on machines.

## The answer for Kestrel

**It does not, and near its peak 0.7 does worse than 0.6.** The layout is [the usual one](where-the-time-goes.md), and the brokers' links allowed 4.0 to 4.7 M/s in three probes.
These runs followed each other on the same machines, whose strength drifted: by the last, a client had lost 59% of its processors. No run had a violation. Readers that fell behind retention were told.

| Code | Offered, and for how long | Carried | Ack p50 / p99, ms | Delivery p99 | Heads gather, for each byte | Deliveries not made |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 2.2 M/s for 130 s, two brokers killed | All | 57 / 194 | 1,490 | 1.23 | 0.5 M |
| With [the moves](losing-ground.md), at 8fa6d9342 | 2.3 M/s for 10 s | All | 67 / 202 | 655 | 1.12 | 0 |
| | 2.8 M/s for 15 s | 2.31 M | 416 / 14,025 | 14,066 | 1.28 | 0 |
| | **2.2 M/s for ten minutes, with failures** | **2.00 M, and 1.5 M messages timed out** | 372 / 316,932 | 317,718 | **2.61** | 1.0 M |
| | 1.5 M/s for five minutes, with failures | All | 41 / 257 | 1,231 | 1.71 | 2.1 M, in one client |
| At 381658c8e | 2.2 M/s for 80 s | **1.92 M, and 0.5 M timed out** | 426 / 47,382 | 42,730 | 2.27 | 8.3 M |
| Small crowds stay whole, and [parts join without proven room](alternatives/join-crowds-without-proven-room.patch) | The same | All | 65 / 317 | 6,808 | 1.32 | 7.8 M |
| **Only the first of those, as now** | As for 0.6 | 2.17 M | 126 / 9,798 | 10,928 | 1.56 | 23.8 M |

The short runs waited only 3 to 5 s for their readers. [The bug](bugs/moves-split-crowds-at-full-size.md) has the cause.
The peak is 2.3 M/s, or 58% of the links, so the limit is 1.7 times that. The target of 60% with a short tail is missed in every respect.

### Where the time goes

This is the run at 1.5 M/s, beside 0.6's [at that rate](where-the-time-goes.md#ten-minutes-at-full-size) on other hosts. The least for an ack is about 13 ms. Times are in ms.

| Phase | Usual / slowest 1% | In 0.6 | Half / 90% / last machine | Why the last was last |
| --- | --- | --- | --- | --- |
| Storing three copies | 13 / 49 | 15 / 67 | 14 / 17 / 33 | A slower machine: 58% stolen |
| Ordering, seen from the broker | 17 / 98 | 31 / 238 | 20 / 25 / 37 | The same |
| Of that, the shard's commit | 11 / 36 | 19 / 85 | 12 / 14 / 14 | No tail |
| **Send to ack** | **41 / 257** | 63 / 321 | 146 / 254 / 3,938 | A slower client: 33% stolen, with a bare round trip of 17 |
| **Send to delivery** | **51 / 1,231** | 73 / 3,486 | 258 / 810 / 14,295 | The same |

| Role | Computing in Weft | Sending, and all else | Stolen | Waiting | Disk busy |
| --- | --- | --- | --- | --- | --- |
| Brokers | 18% | 36% | 8% | 38% | 47% |
| Relays | 11% | 20% | 9% | 60% | |
| Clients | 10% | 19% | 11% | 60% | |
| Sequencers | 11% | 26% | 9% | 54% | |

**What stands in the way** is still the brokers' tunnels: at 2.2 M/s they take 41 to 43% of a broker, and a bare round trip rises from 2.4 ms to 25. So every byte that is gathered twice is taken from publishers.
