# What do single messages cost the root, the links and the collector?

Five things were found. Figures are from JDK 25. "Busy" is a 32-core machine at a load of 10 to 90, where only counts mean much.

## The leader's link

**Problem.** With `dispatch` at 1.2 M/s on 48 brokers, the root's leader sent 142 MB/s on a link of 350. `weft-testing/links` counts the same
660,000 batches a second in the simulator, with payloads of one byte and 64 readers. A single message took about 48 bytes of a slice. The leader
sent each inline byte eight times: to four voters in its log, and again as epochs. The limit on inline slices was for each slice, so many small ones passed it.

| Option | Result |
| --- | --- |
| Voters take epochs from their own log, and get no second copy | Not built. It halves the bytes, but a voter's slow disk would then delay a quarter of the readers |
| One entry for a frame of many batches | Not built. A batch may be held while its neighbours are ordered, and readers filter by batch |
| **Pack entries and orders** | Built. About 24 bytes, by the layout. The tag follows from the digest's header, the offset from the entry before, and the length from the body's |
| **A rate for inline bytes, and one stored slice at a time beyond it** | Built. Every index server fetches each stored slice, so they must be few |

One run each, in MB/s. The two changes were not measured apart: the first column is mostly the rate's doing, and the third the packing's.

| | The leader | The busiest node | All nodes | Packets/s | Ack p50 / p99 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 108.7 | 289 | 1,792 | 414,000 | 21.7 / 40.0 |
| After | 9.5 | 115 | 898 | 427,000 | 21.3 / 35.8 |
| After, `--rate 1380000 --shards 12`, as `dispatch` at 2.5 M/s | 2.9 | 226 | 2,171 | 1,052,000 | 21.6 / 36.0 |

**A wrong guess:** that the leader was the busiest node. That was a replica of stored slices, since all fetchers then preferred a segment's first replica. Once they did not, the busiest node of the second row sent 59 MB/s.

**Packets were not cut.** Of the 0.65 for each batch, 0.18 are uploads, 0.14 pushes to readers, 0.11 fetches and their answers, and 0.08 acknowledgements.
Descriptors, answers, proposals and Raft together are 0.02.

The first packed form kept a count and a length of four bytes each. `FilteredReadTest`'s cold replay, which reads a whole index of tiny slices, then missed its
limit by 0.4%, so they became varints.

## Pauses

**Problem.** Under `dispatch` at 300,000/s each node paused about once a second, for 10 to 40 ms. The root's log survives every collection, at 8 MB/s. The
collector answered slow pauses by growing the heap, to as much as 3 GB in regions of 16 MiB, so each pause copied into memory that had never been touched.
[Entry 291](allocation.md#291-the-collectors-pauses-under-single-messages) had suspected this and changed nothing.

Nodes now have small regions, a young generation of at most 48 MiB, early promotion and a heap that seldom grows. With nearly these options alone, side by side on a busy machine,
the median pause fell from 19 to 9 ms. `AlwaysPreTouch` was tried once and left out, since it touches each growth of the heap within a pause. Keeping the root's entries in recycled blocks
would remove the cause, and was not built.

## The compiler

Cores of the five nodes' optimizing compilers, in four spans of 11 s from a cold start, with `dispatch` at 150,000/s. One run, side by side, on a busy machine.

| Options | Compilers | Brokers' and root's threads in the last span |
| --- | --- | --- |
| The JDK's | 1.63, 0.79, 0.33, 0.24 | 1.34 |
| **`MaxInlineLevel=6`, `InlineSmallCode=1000`** | 1.08, 0.41, 0.23, 0.16 | 1.38 |
| `MaxInlineLevel=9`, `InlineSmallCode=500`, `FreqInlineSize=100` | 0.66, 0.37, 0.14, 0.08 | 1.42 |

All three fell seconds behind in the first span. The cost at the peak, JDK 17 and the AOT cache were not measured.

## Changes of the view

With 512 MiB of retention at 500,000/s, threads that carry no message took about 0.7 of 5.7 cores. Opening, closing and ending a segment each woke about ten loops on every node.
Changes that only end segments now wait up to 50 ms for another. Under `dispatch` the agents' threads went from 0.24 to 0.16 cores, in one run each.
Having each loop say what it cares for was not built: it would save no packets, and a loop that said too little would go stale.

## Rounds

A profile of the root's threads is flat: ordering is under 0.5% of the servers' samples, applying 2%, and the codec 2%. As [entry 190](commit-latency.md#190-the-roofline-of-an-acknowledgement)
found, the cost is in the number of rounds. This is one of the quickest acknowledgements at 6,400/s on disk, from `perf record -e 'raw_syscalls:*'` on a busy machine. It overlapped another batch, so read the steps and not their sum.

| Step | µs |
| --- | --- |
| The broker checks and copies 64 KiB, wakes two threads, and sends it twice | 370 |
| A replica wakes, reads, and starts its write | 230 |
| The write, until the replica wakes | 450 to 630 |
| Its answer, until the descriptor leaves | 150 |
| The leader orders, and sends to two followers | 180 |
| A follower wakes and starts its write | 280 |
| The write | 290 |
| Its answer, until the leader wakes | 110 |

Three settings were switched within each of the "after" clusters below, for 3 s each and in this order ([patch](alternatives/spin-and-pace.patch)). The compilers took 0.2 cores more in the first row than in the next two.

| | Ack p50 / p99 ms | Server cores | Syncs/s |
| --- | --- | --- | --- |
| 500,000/s, rounds 2 ms apart, and a writer sends once it has 128 KiB | 6.5/18, 7.3/25, 7.5/232 | 6.2, 5.7, 5.9 | 9,500 |
| Rounds 1 ms apart | 6.8/27, 6.7/85, 5.6/24 | 5.4, 5.4, 5.0 | 9,900 |
| **A writer gathers up to 512 KiB**, which it now does | 6.6/14, 6.3/19, 5.6/14 | 4.7, 4.4, 4.4 | 5,600 |
| 6,400/s, and loops spin for 1.5 ms after work | 6.4/14, 6.1/22, 5.5/23 | 3.7, 3.7, 3.5 | 800 |

Gathering 512 KiB cost thin links a tenth. In the simulator, the backlog after a leader's stall drained at 0.89 to 0.92 of the peak over four seeds, where it had at 0.99 to 1.01.
So a writer whose appends queue still sends at 128 KiB, which gives 1.00 to 1.05. Doing that for a saturated lane too gained no more. The runs above were not repeated with this rule.

Spinning doubled the median. We think that the kernel wakes a thread on its waker's processor, where it then waits for the spin. That was not traced.

Having the leader [send before it writes](alternatives/send-before-writing.patch) might save 0.1 ms. It made followers sync more than `LeadershipTest` allows in one seed, and was left out unmeasured. [Another form](light-load.md) of it was taken later.

## Together

The changes to slices, the JVM's options and the view, and two that were not measured alone: a frame is sent from its own buffer, and loopback sockets use Reno in place of BBR.
Three runs in turn on a quiet 32-core machine, on disk, with five nodes that were 15 to 40 s old. Both sides have one log for each disk, and gather 128 KiB. The runs before waited 6 to 46 s for the
host's processors and those after 1 to 3 s, which flatters the change.

```sh
bench/point --retention 1GiB --workload dispatch --prime 11 --prime-rate 250000 --warmup 1 --seconds 3 --rates 250000,500000 \
  --then='--workload main --prime 0 --rates 500000,6400'
```

| | Before: ack p50 / p99 ms | Cores | After | Cores |
| --- | --- | --- | --- | --- |
| `dispatch`, 250,000/s | 6.5/27, 6.9/23, 6.3/28 | 6.9 to 7.2 | 6.3/30, 5.8/23, 6.2/24 | 6.2 to 6.8 |
| `dispatch`, 500,000/s | 66/505, 52/195, 32/179 | 9.4 to 10.3 | 17/145, 12/113, 17/172 | 8.4 to 9.1 |
| The main job, 500,000/s | 7.9/32, 6.9/20, 7.4/30 | 6.6 to 6.9 | 6.5/18, 7.3/25, 7.5/232 | 5.7 to 6.2 |
| The main job, 6,400/s | 3.4/8.5, 3.4/27, 3.1/7.8 | 0.8 to 1.0 | 3.0/7.6, 2.6/12, 2.8/24 | 0.7 to 0.8 |
| Pauses: median / longest | 21/109, 6.8/19, 6.6/21 | | 4.3/11, 4.4/9.5, 4.1/12 | |

**The aims are missed:** 1.7 ms at 6,400/s, 3 cores at 500,000/s, and `dispatch` at 500,000/s within 20 ms. The p99 of 232 ms was not traced.

## What a message costs besides its rounds

These are all from a machine at a load of 150 to 400. With `dispatch` at 100,000/s on five nodes, 43% of the servers' samples were system calls, and nothing of ours was over 2.2%.

| Change | Before | After |
| --- | --- | --- |
| A fact of the view is decoded once, and settings are merged only when they change | 1% of the samples, and 3% of the garbage | Not measured |
| A replay in the topic index counts a single message without asking whether it needs rows | 8% of the garbage | Not measured |

Every standby, and every index server with a reader or an indexer, unpacks each entry. That is 1.4 M a second with `dispatch` at 2.5 M/s. A loop over slices of 500 single messages took this much processor time for an entry:

| Option | Reading, ns | Writing, ns |
| --- | --- | --- |
| Byte by byte from the buffer | 126, 122, 180, 148 | 69, 65, 87, 82 |
| The same with the JDK's limits on inlining | 95 | 42 |
| Four bytes of a varint at once | 97 | Unchanged |
| Each entry is copied to an array | 84 | 52 |
| **And fixed fields are read as words** | 59, 47, 82 | 44, 29, 49 |

So the nodes' [lower limits on inlining](#the-compiler) make code that reads buffers byte by byte half as slow again. Three single nodes side by side, with depths of 6, 10 and 15, showed no difference for a message, but their clients were overloaded.

## Garbage, and descriptors of several shards

**Problem.** On a quiet machine, `dispatch` at 500,000/s had a median of 8.9 ms and a p99 of 111. Near its peak the client paused for 12 to 17 ms at a time, and nodes for 4 to 9 on average.
Under `single`, the leader paused five times as often as the other nodes, because it runs the gathered shards' indexer too.

Other options for the client's collector did not help `dispatch`. One run each, ack p50/p99 in ms:

| | `dispatch`, 500,000/s | Its peak | `single` on twelve nodes, 400,000/s | Its peak |
| --- | --- | --- | --- | --- |
| **G1** | 8.9/111 | 806,000 | 12.7/72 | 523,000 |
| ZGC | 9.5/176 | 661,000 | 14.8/92 | 450,000 |
| G1 with early promotion and a heap that is touched at the start | 8.6/114 | 748,000 | 12.0/51 | 552,000 |

The changes were measured only by counts, in single runs at 200,000/s on a busy machine. **No gain in latency has been shown.**

| Change | Why | Before | After |
| --- | --- | --- | --- |
| **A batch that outgrows its small buffer leaves the heap** | A buffer starts at the last batch's size, and `dispatch` sends 64 messages as 63 and 1. So each large batch doubled its way up on the heap | The client makes 330 MB/s of garbage, by the collector's log | 89, by a profile |
| **Digests are used again** | A feed made two objects for each batch | 53% of the leader's garbage, under `single` | 0.6%, under `dispatch` |
| **Each shard takes all of its descriptors in a frame at once** | Frames mix the gathered shards, so rows were read ahead for one or two descriptors at a time | Ordering is 3.4% of the nodes' samples, and 2.6% at 100,000/s | 2.9% and 2.2% |
| [A lane goes round fewer slots](alternatives/fewer-ring-slots.patch). Not kept | After one overload it touches all that it ever made | About 10,000 dirty cards in a pause | About 3,000, but no shorter pauses and no less processor time |

The last two rows' runs at 200,000/s were at a load of over 100, and their readers fell behind on both sides. The run with the changes was far worse, with a p99 of 20 s against 118 ms.
Side by side at 100,000/s and a load of 28, the kept changes made no difference. `single` had 7.0/22 and 8.3/27 before, and 7.1/22 and 8.2/33 after. `dispatch` had 6.1/14 and 5.7/17 before, and 6.0/14 and 5.8/17 after.

**Wrong guesses.** We looked for a saturated thread. In one run on a busy machine, at a peak of 578,000 single messages a second on eight nodes, the busiest was the leader's, at 55%.
A sync then took 6 ms on the shared disk, a commit 14, and the order 36. Credit, quotas and conditions are not among the profile's top items.

## A crowd that waits

**Problem.** One client with 40,000 publishers was offered more than its thread could send. It fell to 4,000 messages a second and stayed there, beside a node that was idle.

**Cause.** A waiting publisher wakes to ask one more broker, and its pause doubled only with each broker that it had joined. With none left to ask, it woke at a fixed pace, and the crowd's timers took the loop.

These are thousands of messages a second, with one node, 100 bytes and 1 M/s offered. The runs in turn mostly show how the machine's load changed.

| Option | Runs | Before | After |
| --- | --- | --- | --- |
| Each look in vain doubles the pause | In turn | 7.8, 4.6, 142 | 59, 45, 163 |
| **The pause is at least a quarter of the wait, up to a second** | In turn, with more processor time | 169, 457, 196 | 103, 194, 405 |
| | Side by side | 199 | 192 |
| | Side by side, on the same two busy processors | 6.7 | 42 |

So it helps only a client that is short of processor time. With doubling, a paused leader stalled a publisher of `FleetTest` for 506 ms, where 500 are allowed.

**Giving each gathered shard all its descriptors at once was taken back** ([patch](alternatives/descriptors-by-shard.patch)). It saved 0.4% of the cores, and failed two tests.
In `PushbackTest` brokers parked 1,112 of 20,000 withheld batches, and in `CrowdedReadersTest` a node ran short of memory for unsent frames. The first was not traced, and the second [has another cause](bugs/small-reads-get-reader-cut-off.md).
