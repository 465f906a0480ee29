# What stalls single messages, and do smaller files help?

## The problem

At 450,000 single messages a second, some steps had stalls of 40 to 300 ms that [nobody had traced](where-a-publish-waits.md#the-tail). The files were twice the retention, at the size where [the test disk slows down](size-of-the-files.md).

Figures are from 32-vCPU AMD EPYC virtual machines with JDK 25, five nodes, f = 2 and `--retention 512MiB`. No step had a violation. Cells are ack p50 / p99 in ms for steps of 5 to 20 s.
[The trace](alternatives/stalls-and-files-trace.patch) adds two bystanders: a process that only sleeps, and one that syncs 4 KiB every 5 ms. **Nothing tried here was kept.**

## The stalls

At that rate each lane takes 0.78 of a core. So a hold-up of 15 ms takes about 50 more to work off, and a stall is several times as long as its cause.

| Cause | Its length | The evidence |
| --- | --- | --- |
| The whole disk stops | 10 to 25 ms | On disk, 43 to 100% of the slowest 1% lay beside a write of over 6 ms, against 4 to 11% of all. The bystander's sync was late beside 30 to 77% of them, against 2 to 7% |
| One source of that: the file system discards a deleted file | About 20 ms | The worst stalls of two steps had 66 and 68 MB of discards, while a keeper's turn took over 40 ms. Files of up to 33 MB that hold no batches are deleted whole. Most stalls had no discard |
| A long turn of the root's leader | 10 to 40 ms | It also runs the shard. Some turns held an image or a pause, and the others had no method in common |
| A pause of a collector | 7 ms, and up to 23 | There are four a second among the six processes |
| Memory that is touched for the first time | Not timed on the loops | The machine takes 30 to 120 huge pages a second, and at most one in the main job at 500,000/s. On a small run, lanes and the root faulted while they copied into pooled buffers: the pool frees an empty chunk, and the next burst maps it again |

The sleeper was late in only one stall, but for a host that took processors away. There the stalls were 200 to 290 ms, with up to 1.2 s of stolen time in each.

| Each change by itself | 450,000/s | Without it, on the same machine |
| --- | --- | --- |
| A young generation of 192 MB, and eight client threads | 9.1 / 32, 7.9 / 21 | 10.2 / 90 |
| One of 384 MB, touched beforehand. It leaves a seventh of the pauses | 9.7 / 40, 9.8 / 38 | 10.0 / 36, and 10.9 / 67 and 9.2 / 33 under a profiler |
| ZGC for the nodes | 9.7 / 39, 10.0 / 36 | The same |
| No disk: tmpfs, on a slower host | 15 / 128, 12 / 77 | Not run |

**The wrong guess** was that there is one cause. Without the pauses the p99 stays, and without the disk too.
Smaller segments for the epoch log, no evacuation and no deletions are switches in the patch. Their run fell on the host that lost processors, and shows nothing. Keeping freed chunks was not tried under this load.

What stands in the way is the lanes' cost. In a profile 43% of it is the kernel's sending, receiving and waking, 7% checksums, and 6% copies. No other method has over 5%.

## The files

| MB on a broker, in the main job | 500,000/s | 700,000/s | That, with quicker trims | That, with a retention of 268 |
| --- | --- | --- | --- | --- |
| Closed segments, before and after a trim | 649, 566 | 709, 587 | 592, 553 | 423, 324 |
| Spare extents, on average | 292 | 206 | 244 | 120 |
| All extents | 1,038 | 1,035 | 928 | 638 |
| Trims a second | 3.8 | 3.6 | 11 | 4.5 |
| The p99 at that load | 10 | 22 | 34, 111, 27 | 141, 31 |

So it is no factor of two. A broker holds its retention of 537 MB, and about a second of the load: it is open, lingers, or waits for a trim. Spare extents keep the most that this has been in the last minute.
Halving the retention left 370 MB above it. Spares are deleted as soon as the disk is short, so they never fill one.

The quicker trims come every 50 ms, at four times as many samples, and segments linger for a quarter as long. They save a tenth, for three times as many writes by the indexers.
**Smaller files gave no shorter tail,** even at 3.4 GB in all. Those clusters came later on a disk that drifts, so a small gain could hide there. Deleting spares sooner [was worse](freed-files.md).

The disk of 8 GiB that filled had [another cause](bugs/elections-let-quick-broker-fill-its-disk.md), which is fixed.

At 700,000/s, 76 to 100% of the slowest 1% lay beside a late sync of the bystander, against 2 to 17% of all. So the main job's tail is the disk's own.
