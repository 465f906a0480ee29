# What do six groups of Kafka's consumers cost?

**Problem.** The target is twice the rate that 0.5 delivers to six groups within a p99 of 50 ms. Its servers took 8.8 CPU seconds for a delivered GB at 100,000 messages/s,
where [Kafka itself took 3.4](cost-of-readers.md#release-05-under-it). The load is `bench/readers kafka`: 48 partitions, five listeners, and 24 consumers with 120 connections.

**The target is missed.** 0.5 delivered 150,000/s within that p99, and this release 200,000.

## The limit

A delivered byte must cross TCP once, at 0.7 CPU seconds a GB for both ends. A listener gathers and copies it once for six groups, which adds about 0.15. Each listener gathers only its own partitions.
The listeners' threads alone take about 3, with the producers' requests.

## Where the time goes

This is async-profiler's count for the listeners' threads before any change, with three nodes on four busy cores, at 15,000/s.

| Work | Share of their samples |
| --- | --- |
| Taking the index's answers, and all that follows in the same turn | 33% |
| Writing to sockets | 11% |
| Asking the index | 6% |
| Laying out records | 6%, and 15% in an overloaded run of five nodes |
| The last copy, and the checksum | 2% |

The rows overlap. No method had over 3% by itself. **The cost is in the number of fetches, and not in their bytes.** A consumer asks again as soon as it is answered, so it uses whatever time there is.
From 200,000 to 300,000/s, all servers together went only from 12.0 to 13.4 cores.

## What was changed

| Change | Why | Its own effect |
| --- | --- | --- |
| A batch of one partition is laid out and checksummed once, and responses refer to it | Each fetch copied each record up to three times, and checksummed it | The listeners' threads went from 3.8 and 3.9 cores to 3.4 and 3.2 at 200,000/s. Four busy cores showed no gain at 30,000/s |
| One thread's fetches share their questions to the index | All 120 connections asked one indexer, once or twice for each fetch | No gain in processor time was shown. The only runs within 50 ms at 200,000/s had it, but the host was uneven |

A shared batch has a buffer of its own. A slice of the cache's block would let a small response to a stalled client keep a whole block.
A question that waits for a position is never shared, since a recovery may have taken that position back, and everybody would wait behind it.

## Figures

These are single runs on 32 cores with JDK 25, of 4 s after 14 s of priming, with `retention=384MiB`. A time limit ended them before they printed the checker's verdict. Four whole runs at 30,000/s had no violation.
The cost here is the servers' whole, **with publishing**. The wait is how long the machine's processors waited for their host's, in a run of about 77 s.

| Servers | Wait, s | Messages/s | Ack p99, ms | Delivery p50 / p99 | Cost |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 36 | 100,000 | 21 | 8.2 / 26 | 15.5 |
| | | 150,000, twice | 25, 21 | 10 / 33, 8.0 / 26 | 12.9, 12.2 |
| Neither change | 100 | 200,000, twice | 41, 50 | 23 / 55, 28 / 65 | 9.4, 9.1 |
| | | 300,000 | 135 | 45 / 201 | 6.6 |
| Shared batches | 205 | 200,000, twice | 57, 44 | 32 / 87, 21 / 62 | 8.4, 8.7 |
| Both | 101 | 200,000, twice | 40, 24 | 16 / 77, 9.2 / 30 | 10.0, 9.8 |
| | | 300,000 | 63 | 17 / 103 | 7.3 |
| Both, with `kafka.threads=4` | 143 | 200,000, twice | 55, 25 | 30 / 94, 13 / 36 | 9.2, 9.9 |
| | | 300,000 | 33 | 19 / 57 | 7.3 |

In the first step of each run, the compilers still took two to three cores. The time ran out before 0.5's step at 200,000. In an earlier run it had a p99 of 1,700 ms there, and Kafka, unsynced on tmpfs, had 10.

**Wrong guess.** The copies looked like the largest cost from the code. Removing them saves about a sixth of the listeners' threads, and a fifteenth of the servers' time.

## A second look, on a quiet host

These are steps of 4 s after 22 s of priming, in this order. The cost is servers + clients, **without publishing**. The first two rates shared a cluster and had the checker, with no violation.

| Messages/s | Step | Delivery p50 / p99, ms | Cost |
| --- | --- | --- | --- |
| 200,000 | As it is, twice | 9.5 / 28, 9.1 / 34 | 5.86 + 2.23, 5.65 + 2.19 |
| | No shared questions | 9.3 / 29 | 5.79 + 2.29 |
| | [Fetches at the tail start in rounds](alternatives/kafka-fetch-rounds.patch) | 9.0 / 32 | 5.44 + 2.14 |
| | Rounds twice as far apart, each with one question, and with one for each fetch | 9.5 / 29, 10.4 / 61 | 5.13 + 2.11, 5.63 + 2.21 |
| 300,000 | Those rounds with one question, as the first step at this rate | 463 / 2,060 | 5.18 + 2.41 |
| | Those rounds with shared questions | 11.4 / 67 | 3.98 + 1.49 |
| | As it is | 9.1 / 33 | 3.96 + 1.62 |
| 400,000 | As it is, as the first step. It carried 384,000 | 213 / 2,220 | 4.40 + 2.02 |
| | No shared questions, twice | 14.4 / 48, 15.9 / 64 | 3.33 + 1.69, 3.39 + 1.69 |
| | As it is, after each of those | 14.0 / 48, 13.5 / 44 | 3.32 + 1.58, 3.33 + 1.57 |

**Rounds lost.** They save up to a tenth at 200,000/s and nothing at 300,000, where they doubled the p99. The listeners' threads woke 13,100 times a second with them, and 13,900 without.
**Shared questions stay.** They show nothing at 200,000/s. At 400,000 both pairs had a lower median and a cheaper client with them, by 3 to 15% and by 7%.
A cluster that has run for a minute carries 400,000/s within 50 ms, but the first step at a higher rate fell two seconds behind both times.

## What stands in the way

- Over half of the delivery's p99 is the acknowledgement's. Produce requests wait on the same threads as fetches.
- Every fetch still needs a fresh end, so that no watermark is below an offset that its client has been told. That keeps the root at barriers: its threads take 1.0 to 1.3 cores at any rate.
- Four threads did better than two at 300,000/s, in one run. The default is unchanged, since each thread gets a fixed part of the memory for requests and responses.
- Gathering takes 2.9 cores at 400,000/s, in the loops that push, take pushes and scan, with 22,000 wake-ups a second. The listeners read as direct readers, so nothing there rests.
