# How long should a broker keep the files that a trim frees?

## The problem

With the topic index, the main job's ack p99 was 389, 199 and 782 ms against 196, 68 and 138 in release 0.3. On a quieter host the gap was smaller, and still there:
28 to 119 ms against 18 to 125, with medians of 41 and 26. [Performance](main-job.md#figures-that-these-replaced) has the command.

The disk's own counters gave a lead. In those twelve steps of 5 s, the disk discarded more under 0.4, though the load was steady and every freed file could have been overwritten:

| Release | Discarded MB/s, and the p99 in ms |
| --- | --- |
| 0.3 | 9: 18, 26: 27, 51: 125, 82: 27, 103: 23, 125: 25 |
| With the index | 64: 28, 94: 76, 111: 41, 119: 40, 140: 119, 178: 35 |

A log of each file that was freed, taken or deleted showed why. Retention trims at the indexers' samples, so a busy broker gets 5 to 12 files at once, at uneven times.
Its pool swings between none and about 20. The latest file is taken first, so those at the bottom waited more than their second and were deleted. Then the pool ran dry, and writers grew new files.

## The options

Counts are for 9.5 s at 300,000 messages a second with 600 MiB of retention, on five nodes of a busy machine. Each is one run.

| Rule | Segments begun | In a new file | Files deleted |
| --- | --- | --- | --- |
| Beyond a sixteenth of the limit, delete at once, as in 0.3 | Not counted. See [the topic index](topic-index.md#the-main-job-and-what-trims-cost) | | |
| **Keep the surplus for a second** | 700 | 52 | 43 |
| [Keep up to 32 while any is being reused](alternatives/keep-freed-files-while-reused.patch) | 705 | 18 | 45, none on the three busiest brokers |

The deletions that are left were on brokers that the load had moved away from.
The last rule ends the long tail, but **was taken out again**: a disk in `KeepingTest` held 1.53 times its limit on average, where 1.5 is allowed. Two spare files are enough to break that bound there.
With limits of a third to a sixth of the retention it still failed, and so it did with ages of 1 to 4 s. So the tail stays. Not tried: counting spare files against the retention limit.
Smaller trims would also do, but each costs every indexer a write, and one between samples needs a replay.

## What each step gained

Each row took turns with 0.3 on a host of its own, and the builds have the release's other changes too.

| Build | Load | Ack p99, ms | In 0.3 | Discarded MB/s | In 0.3 |
| --- | --- | --- | --- | --- | --- |
| Kept for a second | 500,000/s | 28 to 119 | 18 to 125 | 64 to 178 | 9 to 125 |
| Kept while reused | 500,000/s | 33, 34, 21 | 83, 40, 50 | 0, 62, 0 | 71, 48, 50 |
| | 6,400/s just after | 45, 75, 138 | 8, 7, 8 | 135, 198, 270 | 43, 35, 35 |
| And then deleted at one a second | 6,400/s just after | 11, 11, 9 | 8, 11, 8 | 50, 43, 28 | 10, 43, 15 |

The third row was not foreseen: 4 s after the heavy load, every broker deleted all of its files at once. The heavy load was not measured again after the last step, which acts only on files that have grown old.

The second row is `bench/point --retention 1GiB --prime 12 --prime-rate 400000 --warmup 1 --seconds 20 --rates 500000`, followed by 3 s each at 6,400/s and at the peak. The last is a run of 6 s, on a host that was short of processors.

| Figure | Kept while reused | 0.3 |
| --- | --- | --- |
| Server cores at 500,000/s | 6.2, 6.1, 5.7 | 6.2, 6.1, 5.8 |
| Ack p50 at 500,000/s, ms | 11.6, 8.9, 8.9 | 12.7, 11.6, 10.5 |
| At 6,400/s | 3.1, 2.9, 3.1 | 3.3, 3.0, 2.9 |
| The same in the last row's runs | 4.2, 5.0, 3.0 | 4.0, 4.2, 3.3 |
| Peak, thousand/s. The first two runs of the new build were ended after 66 s | 786, no result, 592 | 668, 440, 259 |

## Wrong guesses

- That keeping files takes no more of the disk, since they were there just before their trim. The peak may be the same, but the average is not.
- That indexers fetch rows from replicas that have them only on disk. Their disk loops were idle, and the disk had 200 to 320 reads a second, against 700 to 1,050 in 0.3.
- That credit makes publishers wait. Brokers' waits added up to about the same in both releases, and the peak is no lower.
