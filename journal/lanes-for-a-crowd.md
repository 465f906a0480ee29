# Why did a crowd collapse one lane, and how many lanes should a broker have?

## The problem

With [one loop for a lane](one-loop-for-a-lane.md), 2,000 publishers with connections of their own carried less than in release 0.5. Offered 400,000 single messages a second, five nodes carried 230,000.
With eight client threads in place of four it was worse: 183,000 of 300,000.

Figures are from 32-vCPU virtual machines with JDK 25, five nodes, f = 2 and `--retention 512MiB`. A cell is one step of 3 s, so its p99 is mostly noise. No step had a violation.
Steps in which the host took processors away are left out. [The trace](alternatives/publish-trace.patch) and [the switches](alternatives/crowd-and-view-switches.patch) are patches.

## The cause

| Medians in ms, with one lane | 300,000/s, four client threads | 400,000/s offered, eight |
| --- | --- | --- |
| A lane's turns of over 2 ms | 2.9 | 6.6 |
| From a commit's start until its loop sees the end | 1.4 | 6.8 |
| Storing | 6.1 | 54 |
| The root's sync, on the same disk | 0.65 | 0.58 |

So the disk was idle, and the loop was late. A turn read every ready socket, and a batch waits for five turns: its own, the replica's, the disk's answer, the replica's answer and the shard's.
A replica also takes only 512 KiB of a writer in a turn, while the crowd brought more. The lane took that for a slow disk and closed its credit, and then each batch cost a request and a call too.

At 250,000/s a message cost the lanes 18 µs, and over half of that was system calls: 4.3 to send its answer, and 2.4 to read. No method in Java had over 0.6 µs, so there is little to cut there.

## Each change by itself

One cluster, with four client threads. Cells are ack p50 / p99 in ms, and the servers' cores.

| | 300,000/s | 400,000/s |
| --- | --- | --- |
| Release 0.5, in its own cluster | 9.5 / 27, 8.7 | 19 / 48, 9.2 |
| One lane | Carried 207,000 | |
| A turn takes 8 MiB of a writer | 25 / 92, 8.1 | |
| **Interludes:** after 32 publishers' sockets, the loop serves its other input and ends its turn's work | 21 / 58, 7.7 | |
| A publisher stays with one broker for 100 ms | 18 / 84, 7.3 | |
| Both of those | 11 / 32, 7.0 | 23 / 65, 7.5 |
| **A second lane, which has no log head** | 10 / 27, 9.1 | |
| That, and staying | 9.6 / 36, 9.1 | 17 / 55, 9.7 |
| Two such lanes take all publishers, and the first only copies | 9.5 / 25, 10.0 | 16 / 46, 10.5 |
| Three lanes, and staying | 12 / 51, 10.8 | 20 / 40, 10.5 |
| `lanes=2`, on another machine | 13 / 35, 10.2 | 26 / 62, 10.6 |

At 400,000/s the four client threads are full, with turns of 4.5 ms, so more lanes gain nothing. `weft bench --client-threads 8` takes that limit away.
On a third machine, with eight threads, interludes, the usual inlining and [a roomier heap](where-a-publish-waits.md#the-tail):

| | 300,000/s | 400,000/s |
| --- | --- | --- |
| Release 0.5 | 9.7 / 21 and 10.1 / 25, 9.0 | 32 / 201, 9.7 |
| Two lanes | 8.8 / 24, 9.8 | 10.5 / 39, 10.8 |
| And staying | 7.9 / 21, 9.6 | 10.6 / 53, 10.5 |
| Three lanes | 11.1 / 43, 11.9, with busy compilers | 11.7 / 40 and 10.8 / 28, 12 |

## The choice

| Idea | Verdict | Why |
| --- | --- | --- |
| Interludes | Kept | Overload then waits once, in the sockets, where a publisher's batches gather. They need no core, so they also help a small node |
| `lanes=2` as the default | No | It costs the main job 1.3 cores and 1.8 ms on a shared disk, and gave 28,000 writes a second where a lane without a head gives 22,000 |
| Lanes that open for a crowd | Kept | The second opens at 256 connections, and the third at 1,024 for each. The main job never has them. A connection goes to the emptiest lane, since all clients with one thread ask for the same number |
| A setting for them | No | Cores and the budget of memory decide |
| Staying with a broker | Not kept | It seems to help one lane, and up to a millisecond with two. But it acts only where one client loop has many busy connections, so it would help this benchmark and no crowd of real processes |
| A second epoll set for the crowd | Not built | Netty does not give out its descriptor |

Lanes divide a full disk evenly whatever their connections. So between 256 and 512 connections, those of the first lane get as little as half of an even share under overload. That is reasoned, and was not measured.

[The results beside 0.5](where-a-publish-waits.md#the-targets) are with the other targets.
