# The main job's tail, again

## The problem

The main job holds a p99 of 20 ms only up to 40% to 65% of its peak. [90](90-where-the-tail-comes-from.md) blamed the queue of the
one disk that five nodes share. We looked for anything in the write path that adds to it, and found nothing whose removal helps.

## What the disk does

`bench/disk-trace` splits the disk's time by kind of request. Five nodes, batches of 64. A request's share includes waking an idle disk.

| Machine and rate | Payloads | Flushes | Metadata | Root's log | Reads | Requests over 3 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 8 cores, 550,000/s | 7,000/s, 49% | 4,500/s, 20% | 3,500/s, 13% | 1,200/s, 5% | 0% | 4 in 1.5 s |
| The same, at a peak of 920,000/s | 2,500/s, 50% | 1,600/s, 12% | 1,800/s, 12% | 400/s, 2% | 7% | 55 |
| 32 cores, 600,000/s, few writers | 4,700/s, 59% | 2,100/s, 15% | 2,600/s, 12% | 1,300/s, 6% | 1% | 0 |
| The same machine in a bad spell | 300/s, 69% | 8% | 15% | 2% | 10% | 262 |

The first two rows are from two machines of the same size.

| Suspect | Finding |
| --- | --- |
| Growth and deletes | In the second half of a run, 631 of 634 segments took a used file, and 2 files were deleted. Discards took under 1% of the time |
| A file that was last written the other way, cached or direct | 73 of those 631. Refusing such files made more new ones, so we left it |
| Fragments | 4 to 7 extents in a segment's file |
| The scrub | Up to 57 MB/s at the peak, and next to nothing at steady rates below it. Stopping it changed nothing that we could see |
| The host | With 4 GiB kept on each node, the 32-core machine's disk fell from 2.9 GB/s to 0.5 for minutes, and the peak from 970,000/s to 160,000. Its processors were short too |
| New files | A cold cluster that was offered 400,000 to 500,000/s fell up to 5 to 23 s behind, while its files grew and its code was compiled |

## Designs

Hosts drift by more than any of these, so one cluster switched between them every 450 ms for 110 s
([patch](alternatives/switched-write-path.patch)). Two 8-core machines, JDK 25. Cells are ack p50 / p97 / p99 in ms.

| Design | 400,000/s | 500,000/s |
| --- | --- | --- |
| As it is: a disk loop for each segment | 7.9 / 21 / 36 | 10.2 / 31 / 39 |
| Two syncs at a time on a node | 8.0 / 20 / 25 | 11.0 / 32 / 43 |
| One at a time | 8.1 / 20 / 32 | 10.0 / 32 / 50 |
| Receive, write and sync on one thread | 10.1 / 25 / 42 | 11.3 / 41 / 62 |
| After a sync, rest half as long, so that the root's log meets a shorter queue | 8.1 / 21 / 28 | 11.7 / 34 / 44 |
| One direct piece of 512 KiB at a time, and 1 MiB in a cached sync | 8.3 / 20 / 24 | 10.4 / 35 / 49 |

None wins at both rates. Resting was a wrong guess: on paper it took 30% off the wait.

Fewer streams do help the median. With writers that take up to 250 MB/s each, switched every few seconds on four machines:

| Messages/s | Five writers | About two |
| --- | --- | --- |
| 450,000 | 9.6 / 35 / 45 | 6.9 / 31 / 51 |
| 400,000 | 14.3 / 45 / 57 | 12.6 / 43 / 56 |
| 400,000 | 4.8 / 10 / 13 | 4.3 / 11 / 18 |
| 400,000 | 8.4 / 21 / 27 | 7.2 / 20 / 27 |

That is what [one journal for everything](24-one-journal-for-each-disk.md) gave too: a lower median and the same p99. The three last rows
ran the same code at the same rate at the same time, and their p99 differs by a factor of four.

## The choice

The heavy path stays as it was, and **the main job's number did not move through it.** The journal for small appends cannot help
here, since it would double the bytes.
