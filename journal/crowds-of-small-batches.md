# What is left to save on a crowd's single messages?

## The problem

Release 0.5 holds 300,000 single messages a second within an ack p99 of 20 ms, and the target was 450,000. For 2,000 publishers with connections of their own, it was 1.3 times 0.5's rate.
The plan was that small batches of one turn share one append and one frame to each shard, over flat arrays, and that a client's publishers might [share one identity](write-path-bounds.md#one-identity-for-many-publishers).

Figures are from idle 32-vCPU virtual machines with JDK 25, five nodes, f = 2 and `--retention 512MiB`. Each table is one machine. No step had a violation.

## Where a single message's time goes

This is async-profiler's `cpu` event for 3 s of `single` at 450,000/s, before [one loop for a lane](one-loop-for-a-lane.md). The servers took 8 cores, and the load generator with its reader 4.4.

| µs a message | Java and the JVM | Kernel | What the batch itself costs |
| --- | --- | --- | --- |
| Brokers | 3.5 | 3.0 | 1.9: checks and the append 1.4, the descriptor 0.3, the answer 0.2 |
| Stores | 1.3 | 2.1 | Nothing. They see only chunks |
| Root, with the gathered shards | 2.1 | 0.9 | 0.8 to order it |
| Pushes and the index | 1.0 | 1.1 | |
| The client's loops | 4.1 | 2.1 | |
| The generator and the reader | 3.5 | 0.6 | 0.6 of it all is the pool of small arrays |

**A wrong guess:** that batches still had appends or frames of their own. They have shared both since [earlier work](small-batches.md), and a node makes no garbage for a batch: an allocation profile shows only views, rounds and checkpoints.
Flat arrays would replace the ring's slots, whose methods take 0.2 µs of the servers' 18. They were not built.

With own connections a message costs a client's loop 21 µs at 120,000/s, and a broker's 23. That is packets and wake-ups, about 1.5 TCP segments a message. A third of the segments were bare acknowledgements, in a count on a busy machine.

## Each change by itself

[A patch](alternatives/crowd-switches.patch) has the switches. Each cell is one step of 2 s in one cluster, so a p99 is mostly noise. Cores are those of the brokers' loops and of the client's.

| Own connections | 120,000/s: p50 / p99 ms | Cores | 180,000/s | Cores |
| --- | --- | --- | --- | --- |
| As it is | 7.4 / 18, 7.1 / 25 | 2.8 + 2.6, 2.9 + 2.6 | 6.9 / 18 | 3.5 + 3.3 |
| A publisher stays with one broker for 64 KiB, however quiet it is | 6.5 / 14 | 2.8 + 2.6 | 6.6 / 15 | 3.5 + 3.3 |
| A client's loop comes for batches half as often | 7.0 / 16 | 2.8 + 2.5 | | |
| A busy loop's turns are 0.3 ms apart | 7.1 / 14 | 2.6 + 2.3 | 7.2 / 19 | 3.2 + 3.0 |
| 0.6 ms apart | 7.7 / 14 | 2.3 + 2.1 | | |
| That with the first two | 8.2 / 15 | 2.2 + 2.0 | 8.5 / 24 | 2.8 + 2.6 |

Spaced turns did nothing for `single`, whose loops have few connections: 2.7 + 2.5 cores against 2.8 + 2.5.
