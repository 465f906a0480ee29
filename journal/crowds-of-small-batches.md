# What is left to save on a crowd's single messages?

## The problem

Release 0.5 holds 300,000 single messages a second within an ack p99 of 20 ms, and the target was 450,000. For 2,000 publishers with connections of their own, it was 1.3 times 0.5's rate.
The plan was that small batches of one turn share one append and one frame to each shard, over flat arrays, and that a client's publishers might [share one identity](write-path-bounds.md#one-identity-for-many-publishers).

Figures are from idle 32-vCPU virtual machines with JDK 25, five nodes, f = 2 and `--retention 512MiB`. Each table is one machine. No step in them had a violation.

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

### With one loop for a lane, beside 0.5

`bench/point --workload own-connections --prime 12 --prime-rate 150000 --warmup 1 --seconds 2 --rates ...`, with `--weft` for 0.5. [The switches](alternatives/stall-trace.patch) are again turned within one cluster.
Cores are all the servers' and the whole load generator's.

| | 200,000/s: p50 / p99 ms | Cores | 300,000/s | Carried of 380,000 |
| --- | --- | --- | --- | --- |
| Release 0.5 | 8.2 / 20, 7.9 / 18, 7.5 / 19 | 7.8 to 8.4 + 4.6 | 10.1 / 19, 9.6 / 22 | 379,000, at 16 / 40 |
| One loop for a lane | 10.2 / 33, 9.6 / 21 | 7.0 to 7.5 + 4.6 | 14.7 / 35 | 278,000 |
| Small frames are sent past Netty's queue | 8.5 / 25 | 6.9 + 4.4 | | |
| A publisher stays with one broker | 7.8 / 18 | 6.3 + 4.3 | | |
| [Turns are 0.5 ms apart](alternatives/spaced-turns.patch), where 64 connections speak within 5 ms | 9.6 / 15, 9.8 / 19 | 6.0 + 3.9 | 21 / 96 | 247,000 |
| All three | | | 25 / 76 | 278,000 |

The compilers took 0.2 to 0.6 cores, and most in the second row. The lanes and the client's loops took 4.2 + 3.6 cores in every step at 200,000/s but the spaced ones, which had 3.7 + 3.1.

**So this load is now worse than in 0.5.** The five lanes take 4.7 cores at 300,000/s, where 0.5's brokers took 4.3 and its stores 1.3. We infer that the copies and the pushes now wait in the crowd's long turns.
The client's four loops are full in both, and the two ends were not tried apart. Nor were two lanes.

### Small arrays in bundles

The client's threads take and free arrays through one queue, which was 406 of its 7,143 samples. [Bundles of 16](alternatives/bundled-arrays.patch) made that 327 of 7,323, on another machine, and no difference in cores.
We had guessed at contention. What remains looks like the first touch of an array that another core had.

## The tail of `single`

| 450,000/s, in steps of 2 or 3 s | p50, ms | p99 | Server cores |
| --- | --- | --- | --- |
| Before one loop for a lane, in two clusters | 7.4 to 10.6 | 25 to 52 | 7.9 to 9.5 |
| With it, spaced turns and bundles, on another machine | 10.0 to 11.8 | 41 to 50 | 7.0 to 7.7 |

The second held 350,000/s at 7.1 / 19.6, in one step. The files were 5.0 to 5.4 GB, [where this disk slows down](size-of-the-files.md), and one step of each row ran under the profiler.

[A trace](alternatives/stall-trace.patch) noted long turns, pauses, syncs and commits for 13 s, on a host that was short of processors. Acknowledgements passed 18 ms in 53 episodes.
Each of the 16 largest had a sync of the root or of a store that took 6 to 17 ms, and seven had a snapshot of the root among their longest events. In one the root's loop took 26 ms, while it applied an entry or began a snapshot.
The nodes' young collections took 3 to 9 ms, and came every 1 to 8 s. So the tail goes with slow syncs on the shared disk, and whether the snapshots cause some of them is the next thing to try.

## The choice

**Both targets are missed, and no change is kept.**

| Idea | Verdict | Why |
| --- | --- | --- |
| Spaced turns | Taken back | They save an eighth of the loops' time under a middling load, but the highest rates were worse. A lane's sync, confirmation and answer each wait for a turn too |
| Bundles of arrays | Taken back | A hundredth of the client's time at best, for twice the pool |
| Staying with a broker, or sending past Netty | Not kept | Neither changed the loops' cores or the count of segments. Staying had the lower median in all three pairs, by 0.3 to 1.8 ms, and deserves longer runs |
| One identity for a client's publishers | Not built | A gap in its sequence holds up all of them, and one unknown outcome ends them all. Keeping them apart needs a number for each publisher, which is what a descriptor is |
