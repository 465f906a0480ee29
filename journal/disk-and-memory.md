# Why does the main job not hold 20 ms for a minute?

**A later correction:** with `--retention 1GiB` or more, Weft's files were large enough to slow the test disk down, and BookKeeper's were not. [That](size-of-the-files.md) probably explains much of what is put down to hosts below.

## The problem

The targets are 850,000 messages a second within a p99 of 20 ms for 60 s, and a peak of 1,050,000. Even 600,000 had not held for a minute. The log reached only 3.4 GB/s where a bare probe took 4.6, and [nobody knew why](stalls.md).
**Both targets are still missed.** This entry has the main cause, and the changes that did not help.

A [build with traces and switches](alternatives/traced-main-job.patch), which applies to 3eedc8bb, notes every acknowledgement, commit, pause, hedge, trim, evacuation and scrub read.
Its `bench/seconds` runs `bench/point`, and has variants take turns in one cluster every 0.25 to 1 s. There are five nodes with f = 2 on one virtual disk, 32 cores and JDK 25.

Hosts A and B ran nothing else of ours. C is a shared machine of the same kind, with a load average of 6 to 80, so its figures are hints. Each figure is one run.

```sh
EPISODES=10 bench/seconds - --retention 1GiB --prime 15 --warmup 1 --seconds 60 --rates 700000
TURN=1 bench/seconds -,a1,a1b1 --retention 1GiB --prime 15 --prime-rate 700000 --warmup 1 --seconds 28 --rates 0
bench/busy 2                                                  # beside either
gcc -O2 -o medium bench/medium.c -lm -lpthread && ./medium    # the bare disk. It needs 9 GB of space
```

| Ack p50 / p99, ms | A | B | C, with less retention |
| --- | --- | --- | --- |
| 600,000/s | 6.8 / 33 in 28 s | | |
| 700,000/s | 9.0 / 27 in 58 s | 9.2 / 34 in 60 s | 4.5 / 12 in 14 s, 7.2 / 22 in 40 s |
| 780,000/s, with variants in turn | 10.4 / 34 in 28 s | | |
| 850,000/s | 36 / 170 in 28 s | 42 / 226 in 14 s | 4.8 / 21 in 8 s, 7.4 / 65 in 40 s, 40 / 279 in 14 s |
| The prototype in C at 850,000/s | 8.6 / 21 in 10 s | 5.9 / 13 in 15 s | |
| Peak, thousand/s | 827 | 846, 846, 918, 933, 953, 882 | 1,158, 1,290, 581 |
| The bare disk, GB/s | 4.4 | 4.6 | 4.6 |

B's runs had some of the switches below on.

## The disk slows down when memory is busy

Five writers kept four synced writes of 2 MiB each in flight. The kinds took nine turns of 0.15 s. These are medians in GB/s, and for B the second and the eighth of the nine too.

| The bare disk | B | C |
| --- | --- | --- |
| Alone | 4.6 (4.1 to 4.9) | 5.2 |
| Into files that were first written in pieces of about 400 KiB, as extents are | 4.5 (4.2 to 4.9) | 5.2 |
| In pieces of 68 KiB | 3.9 (3.5 to 4.2) | 5.1 |
| From 512 MiB for each writer, in place of 12 | 4.5 (4.2 to 4.7) | 5.0 |
| The same, just copied, as the tail cache is | 4.1 (3.9 to 4.2) | 4.8 |
| Copied with non-temporal stores | 4.3 (4.0 to 4.4) | 4.3 |
| From 12 MiB, just copied | 3.8 (3.6 to 4.2) | 4.7 |
| Beside ten threads that spin | 4.4 (4.4 to 4.6) | 5.1 |
| Beside 24 that sleep and wake | 4.2 (3.7 to 4.7) | 4.3 |
| **Beside 24 that each copy a MiB and sleep for 0.7 ms** | **2.3 (2.0 to 2.6)** | 4.5 |

Beside Weft at its peak, a block trace showed the disk idle for only 5 to 6% of the time. It took the large writes at 3.2 to 3.5 GB/s on B, and at 5.0 on C.
So the log keeps the disk fed, and the disk itself is slower. The likely reason is that one thread of the host copies each write, and shares the way to memory with the nodes and their client, which copy each byte about a dozen times.

[The bare](alternatives/prototype/roof.c) 4.6 GB/s is therefore the wrong roofline. On B, 850,000/s writes 2.74 GB/s, which is 90 to 100% of what the log gets, and a peak of 1,050,000 would need 3.4.
That is a bound on this way of moving bytes, not on the hardware. The prototype, which uses a third of the cores, held 850,000/s on B and nearly did on A.

One more copy of each commit, through a ring of 12 MiB, took B's peak from 863,000 to 792,000. So one fewer may gain about as much. **That is the thing to try next:** receive appends straight into the tail cache, and push from it without a copy. [It was tried](write-path-bounds.md), and that gain was not seen.

## A stall of the disk counts three times

The traces show that this disk reports completions only when its queue is empty. A durable write is two or three requests in a row: the data, often the inode, since this ext4 has no journal, and a flush.
An acknowledgement needs one such write for its batch and one for the root. Each request waits for a whole busy period, which at the peak is about 10 ms.
It also means that `bench/disk-trace` charges a busy period to whichever request is reported first, and so overstates flushes and metadata here.

On A at 600,000/s, the 14 worst moments each had 6 to 19 ms in which no commit ended on any node. Only one had a collector's pause, and three an evacuation.
To compare variants, a rival wrote 72 MiB in each turn on C, which takes the disk about 14 ms. That gave a p99 of 43 ms.

## What is Weft's own

These are shares of the slowest 3% of acknowledgements, in B's minute at 700,000/s. The windows are 20 ms around each event, and the control is the same windows 90 ms earlier.

| Event | Of the time | Of the slowest | Control | Added to the median, ms |
| --- | --- | --- | --- | --- |
| Evacuation, 7 MB/s | 15% | 38% | 20% | 1.1 |
| Hedges, 2 MB/s | 2% | 23% | 5% | 9.1 |
| The nodes' pauses, 60 of about 4.5 ms | 2% | 8% | 0% | 3.1 |
| Deleting a copy's file | 2% | 4% | 0% | 0.8 |
| Trims | 26% | 37% | 35% | 0.2 |
| The scrub, 23 MB/s | 39% | 37% | 41% | 0.3 |
| Cutting spare extents | 8% | 25% | 28% | -0.1 |

Hedges mostly follow a stall, so their row is not a cause. But on a shared disk they cannot win, and their segments stay open, which probably makes most of the evacuation and the scrub.
Evacuation, pauses and deletions explain about 30% of the slowest. To hold 20 ms there, 70% would have to go.

## What did not help

None of these was kept.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Commits at least 1.5 or 2.5 ms apart: 2,900 or 1,900 a second, not 5,000 | A, 780,000/s: p50 / p99 | 9.8 / 30 | 9.9 / 39, 11 / 28 |
| A second commit only from 512 KiB | The same | 9.8 / 30 | 10 / 36 |
| A writer gathers 1 MiB, not a half | The same | 9.8 / 30 | 11 / 38 |
| Two commits in flight, not four | A, peak | 846,000 | 784,000 |
| No early hedges, no evacuation of kept extents, and no scrub | B, peak | 863,000 | 867,000 |
| The C library keeps freed chunks of 4 MiB | B, peak | 864,000, 850,000 | 863,000, 844,000 |
| Three extents allocated ahead, and no surplus cut | B, peak, in separate runs | 918,000, 933,000 | 953,000, 882,000 |
| No write of the inode, by flushing through another file. It is not safe, and was only a bound | C, with the rival: the median turn's mean / p99 | 11.6 / 43 | 11.7 / 41 |
| No early hedges | The same | 11.6 / 43 | 11.1 / 42 |
| Two commits of 1 MiB, four of 512 KiB, or eight of 2 MiB | The same | 11.6 / 43 | 12.1 / 39, 12.5 / 38, 12.4 / 49 |
| 0.2 ms of rest after a commit, so that others' flushes get through | C, 850,000/s: p50 / p99 | 6.5 / 21 | 8.7 / 36 |

## Wrong guesses

- That three times as many syncs as in 0.3 were the cause. The metric counts each segment in a commit, so 12,100 were 5,600 writes. A write costs the bare disk 37 µs and 0.21 ms for each MB, and commits grow by themselves when it is busy.
- That new memory slows the disk. Under a backlog the buffer pool does free and map its chunks again: 62 to 92 huge pages a second, against 1 to 3 when they are kept. The peak did not notice.
- That new extents hold the peak down. Steps with 93 and 201 MB/s of them were no slower than those with 4 and 15.

Not explained: on another host, after 15 s in which an experiment moved the load between two, three and five writers, the peak was 433,000 to 580,000, against 720,000 to 799,000 for 0.3. That was not traced.
