# What would a redesign of the write path gain?

## The problem

At 500,000 messages a second, release 0.5 takes a fifth more cores than BookKeeper, and its median is twice as long. Its gap in rate is [mostly the test disk](size-of-the-files.md).
Before building anything, we bounded each idea with a quick patch that handles no failure. **None of them raised the rate that holds 20 ms.**

Figures are single runs of c8f3c50e with five nodes and f = 2, on idle 32-vCPU virtual machines with JDK 25. Some lost up to three cores to their host, so compare only within a table. Cores leave out the compilers.
No reported step had a violation, but no test or fault was run.

Each patch brings `bench/probe`, which flips switches every 0.4 s within one cluster. A step is `RATE:SECONDS:SWITCHES`, and `!` marks a warm-up. [One patch](alternatives/write-all.patch) has them all, for combinations.

## Where the cycles go

This is async-profiler's `cpu` event. Batches ran at 500,000/s, and single messages at 300,000/s. All columns but the first were sampled five times as often on a host short of processors, so read only their shares.

| | Servers, s/GB | Client, s/GB | Servers, µs a single message | Client |
| --- | --- | --- | --- | --- |
| Socket calls, less their copies | 2.8 | 1.0 | 4.8 | 2.2 |
| Sleeping and waking | 2.6 | 1.5 | 4.5 | 2.5 |
| Java code and buffer pools | 3.2 | 1.3 | 8.7 | 8.6 |
| The kernel's copies | 1.5 | 0.4 | 1.9 | |
| Copies in Java | 0.6 | 0.2 | 0.9 | 0.6 |
| CRC | 0.5 | 0.5 | 0.8 | 0.7 |
| io_uring | 0.6 | | 1.0 | |
| All, with compilers and the rest | 12.4 | 5.0 | 24.6 | 15.2 |

By thread, the servers' s/GB are 4.3 for brokers, 3.4 for stores, 1.5 for the root and 1.4 for fetches. The collector takes under 0.01.

| For a batch of 64 | Servers | The least, inferred | Client, with its reader | The least |
| --- | --- | --- | --- | --- |
| Copies of a byte, from the code | 10 | 6 | 3 | 3 |
| CRC passes, likewise | 7 | 3 | 5 | 2 |
| Hand-offs between threads in a round, likewise | 4 | 0 | 3 | 2 |
| System calls, by `perf stat` | 23 | About 8 | 8.7 | About 4 |
| Context switches, likewise | 6.2 | About 3 | 3.4 | About 2 |

Single messages share their round's calls, and cost half a context switch each. But each has its own record, ring slot, descriptor, entry in a slice and two answers. Allocations were not counted.

## Each change by itself

`bench/probe 600000:20:V! 500000:29:V 700000:24:V -- --jvm=-Dweft.landing=512`, where V lists the switches. A cell has about 2 s of turns, and the p99 of the median turn. Differences under 0.3 cores or 0.4 ms are noise.

| Change | Switch | 500,000/s: p50 / p99, ms | Cores | 700,000/s |
| --- | --- | --- | --- | --- |
| None | | 5.2 / 10.1 | 5.9 | 8.8 / 18.3 |
| [Order while the bytes sync](alternatives/write-early-order.patch), and answer once all earlier batches are synced | `o2` | 3.8 / 7.7 | 6.1 | 6.0 / 11.7 |
| The same without that wait, which is unsafe | `o` | 3.7 / 6.9 | 6.0 | 4.9 / 9.7 |
| [Write appends from where they land](alternatives/write-in-place.patch). It counts no references, so it is unsafe | `z` | 5.2 / 10.7 | 5.9 | 7.5 / 13.7 |
| [Leave records out of frames' checksums](alternatives/write-crc.patch) | `c` | 4.9 / 9.7 | 6.0 | 8.2 / 16.6 |
| And replicas check nothing, which is unsafe | `c2` | 4.8 / 7.7 | 5.8 | |
| [No pacers](alternatives/write-disk-bounds.patch). That patch has the next three too | `p1` | 4.8 / 9.5 | 6.3 | |
| No scrub, evacuation, hedges or spreading | `bh` | 5.2 / 9.6 | 6.0 | 7.9 / 14.9 |
| The root's log is not written, which is unsafe | `r` | 4.1 / 7.6 | 5.8 | 5.7 / 16.2 |
| No flushes, as on a disk with a protected cache | `s` | 3.7 / 6.9 | 6.4 | 4.8 / 9.4 |

`o2` took 1.0 to 1.4 ms off the median in four more clusters. At 6,400/s it gave 2.09, 2.18 and 2.19 ms, against 2.84, 2.95 and 2.91.

### Fewer threads

[This](alternatives/write-one-loop.patch) needs a cluster for each row: `bench/probe 400000:17:V! 500000:13:V -- --jvm="-Dweft.landing=512 -Dweft.loops=store,fetch"`.

| Cores at 500,000/s | Alone | With `zc` | And rounds 4 ms apart | p50 alone |
| --- | --- | --- | --- | --- |
| As it is | 6.2 | 6.0 | 5.6 | 6.0 |
| Broker, store and fetch on one loop | 5.1 | 4.8 | 4.6 | 4.9 |
| The root and the index there too | 4.4 | 4.3 | 4.1 | 5.5 |
| As it is, with a young generation of 2 GB | 6.5 | 5.9 | 5.6 | 5.8 |

The slower rounds add 0.9 to 1.3 ms. The large heap's p99 of 11.8 ms against 19.0 is within the spread of clusters. Four earlier clusters, three of them with one loop, fell behind after a warm-up at 600,000/s and are left out.
At 700,000/s for 30 s with `--retention 256MiB`, one loop and `zco2` gave 6.1 / 22.0 ms on 6.2 cores, against 8.4 / 20.4 on 8.1.

### One identity for many publishers

[With `m`](alternatives/write-shared-identity.patch), the benchmark's driver sends all publishers of a thread as one, so a frame is one batch. The checker still holds each to its order. In brackets is the median second's p99.
All rows but the fourth had prewritten extents.

| | As it is: p50 / p99, and server + client cores | With `m` |
| --- | --- | --- |
| `single`, 300,000/s | 6.9 / 16, 6.7 + 4.1 | 5.5 / 36 (12), 5.5 + 2.7 |
| 500,000/s | 11.7 / 36 (29), 8.1 + 5.7 | 6.9 / 118 (14), 6.3 + 3.3 |
| 700,000/s | It peaks at 475,000 | 11.6 / 25, 6.7 + 3.7 |
| 500,000/s with one loop and `zco2` | | 4.9 / 62 (12), 5.1 + 2.9 |
| `dispatch`, 500,000/s | 12.6 / 86, 8.1 + 5.2 | 6.9 / 149, 6.7 + 3.3 |

Single messages then cost the servers what batches do. But most p99s were worse, with up to 190 MB/s of reads beside them. That was not traced.

## What does not pay

| Idea | Result |
| --- | --- |
| The foreign function API in place of JNA | 0.18 µs a call against 0.66, on a busy machine. That is 0.005 cores |
| The C library's `memcpy` into the cache (`y`) | Nothing |
| Replicas or voters tell the shard directly | Not built. Earlier stamps put a hop at 0.1 ms |
| One copy fewer, from which [we hoped for 8%](disk-and-memory.md) | Not seen. `zc` saves 0 to 0.6 cores. Its peaks were taken on the slow disk, and disagree |

## The choice

| Idea | Verdict | Why |
| --- | --- | --- |
| One loop for a lane | Build it | It saves 1.1 cores. The root stays apart, though it would save 0.7 more, because its beats would wait behind payloads. Nothing on that loop may block, and `DiskSpace.claim` can |
| Fewer checksum passes | Build it | It is small. Replicas must then check the records |
| One identity for a client | Only where each publisher keeps its isolation | One gap would hold up all its publishers, and one unknown outcome would touch them all. Publishers in separate processes gain nothing |
| Appends in place | Wait | No disk has shown a need |
| Ordering beside the sync | **No** | It saves 1.4 ms, and gives up "whatever has a position is on f+1 disks". Readers, indexers and groups would wait for a settled mark, and a new leader would have to fence replicas and void a tail. One slow disk would delay everyone: in the prototype 1.7 ms became 15.9 |

From these bounds, expect about 5.1 cores at 500,000/s, and about 700,000/s within 20 ms. Nothing here shows three cores, or 850,000/s.
