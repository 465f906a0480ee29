# Where does a light load's acknowledgement wait?

## The problem

At 6,400 messages a second, five nodes had a median of 2.9 to 3.2 ms, where release 0.3 had 2.4 to 2.6. The aim was 1.7. At 500,000 a second they used 6.0 cores, and the aim was 3.0.

## How it was measured

Hosts drift by more than these differences. So [a build](alternatives/switched-acknowledgement.patch) stamps nine points of each batch's life, and flips switches at random every 150 ms within one cluster.
Release 0.3 got the same stamps. They ran in turn on a machine of 32 cores, three times each, with JDK 25. Times are in µs, from the broker's check of a batch to its answer. The client adds 0.4 to 0.6 ms.

```sh
bench/switched 600000:12 500000:11:0.15:-,abw,abwf2,abwf3,abwf2p10,abwf2p10q10 700000:4:0.15:abw,abwf3 0:3:0.3:- \
  6400:4:0.3:- 6400:17:0.15:-,d,dv,dvre,dvreabw,dvreabws7 -- --retention 1GiB
```

That host was a slow one, on which 0.3's own median was 3.0 to 4.1 ms. Its processors were short in 516c06e5's first run.

## One batch's life

These are medians of the batches that met no other, five seconds or more after a peak. Each cell has the three runs.

| Step | 0.3 | 516c06e5 | With no background work, and frames first |
| --- | --- | --- | --- |
| The broker checks, digests and copies it | 38, 44, 34 | 60, 53, 60 | 63, 51, 62 |
| The last replica has it | 346, 416, 337 | 438, 370, 415 | 436, 324, 369 |
| The last replica has synced it | 671, 799, 735 | 632, 585, 749 | 593, 599, 592 |
| The broker knows | 55, 64, 56 | 91, 72, 75 | 74, 67, 67 |
| The leader has cut an entry | 121, 164, 130 | 157, 131, 166 | 158, 125, 159 |
| The second follower has it | 227, 264, 229 | 375, 366, 380 | 351, 294, 329 |
| It has synced it | 585, 705, 566 | 533, 455, 498 | 493, 422, 454 |
| The leader has applied it | 115, 147, 117 | 142, 142, 126 | 154, 132, 125 |
| The broker has the position | 102, 132, 108 | 127, 117, 121 | 122, 105, 119 |
| **All batches: p50** | 2588, 3089, 2633 | 4071, 2791, 3116 | 2802, 2439, 2573 |
| p90 | 4174, 4796, 4553 | 9946, 6470, 5648 | 3995, 3862, 3761 |

So io_uring had made both syncs quicker, and two things took that back.

- **The leader started its own write before it sent the entry.** In 0.3 that was a hand-off to a thread. Now it is an encoding and a system call of 50 to 100 µs on the loop.
- **The disk was busy with other work.** In a block trace of 3 s after a heavier load, 0.3 made 4 discards and 516c06e5 made 191, as it cut its spare extents down. It also moved copies between brokers, and evacuated.

## Each change by itself

Each row adds to the one above. A cell rests on about 270 batches, so it is good to about 100 µs.

| | p50 | p90 | Cores | Taken |
| --- | --- | --- | --- | --- |
| 516c06e5 | 4071, 2791, 3116 | 9946, 6470, 5648 | 1.10, 1.15, 1.02 | |
| No cuts of spare extents | 3128, 2731, 2777 | 5624, 4619, 4245 | 1.10, 0.98, 0.85 | An eighth as many |
| No moves of copies | 3032, 2621, 2795 | 4669, 4325, 4321 | 1.07, 0.97, 0.93 | No. They keep the log long |
| No scrub and no evacuation | 3052, 2564, 2587 | 5175, 3386, 4397 | 1.02, 0.78, 0.86 | No. Both are needed |
| Frames first, and one read for a batch | 2802, 2439, 2573 | 3995, 3862, 3761 | 0.91, 0.79, 0.86 | Yes |
| Loops that await an answer poll and yield | 2479, 2233, 2481 | 4217, 3411, 4447 | 1.13, 1.02, 1.16 | No |

On a busy machine, the fifth row's parts gave 75 µs for writes after frames, 20 for pushes after frames, and 20 for one read. The leader now encodes its page after the frames too, which was not timed by itself.

Polling gains 0.1 to 0.3 ms for a quarter of a core at only a hundred batches a second, and would take every loop's whole core at a thousand.

Slower cuts have a price: a broker that is written to keeps up to 108 free extents for minutes. A disk that is short of room still takes them at once.

## The result

Release 0.3 and 67f2a8d5 ran side by side on a busy machine, three times, so that both met the same noise. They also shared each other's background work.

```sh
bench/point --retention 1GiB --prime 15 --prime-rate 50000 --warmup 2 --seconds 25 --rates 6400
```

| | Ack p50 / p99, ms | Cores | Wake-ups a second |
| --- | --- | --- | --- |
| 0.3 | 3.3/8.3, 2.8/6.5, 2.4/6.2 | 1.1, 1.1, 0.9 | 8,600 to 8,900 |
| 67f2a8d5 | 3.2/8.3, 2.7/6.9, 2.2/6.2 | 1.1, 1.0, 0.8 | 6,800 to 7,000 |

Directly after a peak they ran in turn, and that machine's other work decided the result: 6.4, 2.9 and 6.3 ms for 0.3, against 5.3, 5.5 and 2.7.

## What the machine forbids

A probe in C made one durable write every 5 ms, on a busy machine. Cells are the median of the slowest writer, in µs, from one run of 100 writes each.

| Way | One writer of 4 KiB | Three | Three of 68 KiB |
| --- | --- | --- | --- |
| **io_uring with `O_DSYNC`** | 289 | 419 | 552 |
| `pwrite` and `fdatasync` | 299 | 441 | 533 |
| A write and a linked sync | 438 | 549 | 666 |
| With a second sync beside it, to get the inode out of the way | 390 | 519 | 597 |
| Polling and yielding | 267 | 354 | 497 |
| Polling without a yield | 369 | 2970 | 601 |
| The write alone, and a flush alone | 121 + 100 | 169 + 170 | 247 + 191 |

On ext4 without a journal a sync is three requests in a row: the data, the inode's new time, and a flush. A program cannot leave the second out. So the two syncs are 1.0 ms.
Ten threads wake in a row, from the sender's to the one that hears the answer. In a trace by `perf`, each costs its waker 25 to 50 µs, and runs about 50 µs later. That is 0.8 ms more before any of Weft's code has run.
**So 1.7 ms is below this design's floor on this machine.** Weft's own code adds about 0.7 ms, in ten pieces of 30 to 170 µs on cold caches.

**Wrong guesses:** that the limits on inlining, or code that a light load never gets compiled, were the cause. Three clusters side by side had medians of 1998 as they are, 1976 with the JVM's own limits, and 1989 with lower thresholds.
Neither did it matter to spare commits their `statfs`.

## The cores

A profile at 250,000 a second has no Java method above 2%. A round of one writer costs 1.25 ms of CPU in its broker, three stores and a push, of which we put the bytes at a fifth. So we tried fewer writers again.

| At 500,000/s | Cores | p50 |
| --- | --- | --- |
| **Five writers** | 5.58, 6.72, 6.28 | 115363, 7040, 21563 |
| Three | 5.84, 6.27, 5.94 | 95990, 6539, 15756 |
| Two | 6.51, 5.67, 5.89 | 128535, 6772, 32878 |
| Two, and epochs 1 ms apart | 6.00, 5.76, 5.80 | 105832, 6247, 46208 |

Only the second run kept up throughout. At 250,000 a second on a busy machine, five, three, two and one writers took 4.4, 3.9, 3.6 and 3.2 cores.

So two writers save up to a core, and no number of them comes near three. **It was not taken.** The peaks that followed these steps were 580,000, 433,000 and 579,000, against 0.3's 799,000, 720,000 and 771,000.
We suspect that the shifting load made new extents and discards, but no run without it was made on that host.
