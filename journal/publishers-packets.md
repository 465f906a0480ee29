# How many packets and wake-ups may a batch cost its publisher?

## Small messages on shared connections

**Problem.** `single` at 200,000/s took six cores in the client, or 30 µs a message. A profile showed few of them in Java. On this virtual machine
a wake-up or a write costs 10 to 20 µs. Each of eight loops wrote to nearly all of twelve brokers each millisecond, two messages at a time, and the
benchmark's generators slept between any two messages.

Client cores at 150,000/s on twelve nodes, each step on top of the last. These are single runs on a machine with a load of 30 to 70, where a higher load lowers the figure.

| Step | Whose | Cores | Writes/s |
| --- | --- | --- | --- |
| Before | | 3.7 | 48,000 |
| Busy generators sleep at least 0.4 ms, with the clocks running. Near deadlines share timers | Mostly the benchmark's | 3.1 | 48,000 |
| A small batch joins a frame that its turn has begun, and its array is used again | The client's | 3.0 | 30,000 |
| A busy loop comes for batches each quarter of a round trip, not each eighth. The median rose 0.3 ms | The client's | 2.6 | 21,000 |
| The default four loops in place of eight | The benchmark's | 2.0 | 14,000 |

So over half of the gain is the benchmark's own. Held batches fell from 14% to 2%. On a quiet machine, in turn, with
`bench/point --nodes 12 --retention 512MiB --workload single --prime 11 --prime-rate 200000 --warmup 1 --seconds 3 --rates 200000`:

| | Client cores | Brokers' lanes, cores | Ack p50/p99 ms |
| --- | --- | --- | --- |
| 48aaffaa | 6.0, 6.1, 6.0 | 4.4, 4.8, 4.7 | 22/60, 10/29, 12/45 |
| After, with other changes to the servers | 3.6, 2.8, 2.7 | 3.5, 2.8, 2.7 | 18/68, 8.7/28, 10/25 |

The nodes' compilers still took two cores, and the host was short of processors in the first pair.

**What failed.** A new array for each small batch would double the garbage, and paused the client for 266 ms of 6 s in its one run. Netty's adaptive allocator took as much of the profile as its pooled one.

**The benchmark's pauses.** Its first two collections copied 40,000 new publishers, for 41 and 88 ms. It now collects before it starts, and has twice the young generation.

## A crowd with its own connections

**Problem.** On 48 brokers, 16 ms of a median of 46 passed outside the broker, and each batch cost about six packets. `PacketsTest` shows why, in the simulator. Frames for each batch:

| Step | Requests for credit | Pings | Answers |
| --- | --- | --- | --- |
| Before | 0.98 | 1.34 | 4.23 |
| Idle connections share what the lane took in the last 4 s, and only busy ones are topped up | 0.03 | 1.65 | 2.75 |
| The first ping waits until the outcome is late | 0.26 | 0.61 | 1.96 |
| A broker's weight is known to the loop, not asked for on each connection | 0.06 to 0.26 | 0.09 | 1.27 |
| A connection that must ask first has a quarter of the chance | 0.06 | 0.09 | 1.29 |

Four pools among 2,500 connections were 26 KB each, less than a batch. We had guessed that the watch for silence sent most pings, but more asked for weights.

**Cost.** A crowd that wakes together may upload 4 s of a lane's load. Where outcomes are slow, a silent broker is left up to a third later.

**The pool's start.** With the new timers, one seed of the burst of 1,500 uploaded 1.22 times. One lane's pool had never closed, so it called for hundreds of batches at once. A pool now starts at 4 MiB.
`FlowControlTest.aSlowBrokerIsRoutedAround` with a starved processor fails two seeds of eight, before and after: the broker still counts as healthy.
