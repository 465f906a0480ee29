# Did 0.6 meet its targets for writing?

No. b4963053a, release 0.5 (c8f3c50e) and BookKeeper took turns three times on one 32-vCPU AMD EPYC virtual machine, with JDK 25, five nodes and `--retention 512MiB`. No step had a violation.
[The manual](../docs/performance.md#the-main-job) has the command. The orders were 0.6, 0.5, BookKeeper; the reverse; and 0.5, 0.6, BookKeeper. Cells are each round's ack p50 / p99 in ms.

| | 0.6 | 0.5 | BookKeeper |
| --- | --- | --- | --- |
| The bare disk just before, GB/s | 1.9, 2.1, 1.9 | 2.1, 2.2, 1.7 | 2.1, 1.8, 1.9 |
| Files, GB | 5.5 | 5.4 | 2.8 |
| 500,000/s for 6 s | 6.8 / 18, 5.9 / 15, 6.1 / 26 | 6.2 / 14, 6.9 / 20, 11 / 34 | 3.7 / 12, 3.9 / 11, 3.9 / 12 |
| Server cores there | 6.5, 5.7, 5.9 | 6.9, 6.9, 7.7 | 6.9, 6.9, 5.9 |
| 700,000/s, for 60 s in 0.6 and 20 in the others | 10 / 154, 10 / 45, 11 / 105 | 26 / 808, 9.8 / 59, carried 660,000 | 14 / 59, 158 / 362, carried 685,000 |
| Server cores there | 6.2, 5.5, 5.5 | 7.6, 7.2, 7.0 | 6.5, 6.5, 6.1 |
| `single`, 300,000/s | 6.4 / 16, 7.3 / 20, 7.5 / 20 | | |
| `single`, 450,000/s | 9.2 / 37, **29 / 1,210**, 9.3 / 45 | 9.1 / 30, 8.0 / 30, 11 / 35 | 3.0 / 14, 3.0 / 11, 4.0 / 15 |
| Server cores there | 6.6, 7.4, 6.5 | 7.9, 7.7, 8.2 | 6.4, 6.6, 6.5 |
| `own-connections`, 300,000/s, in two rounds | 12 / 31, 9.8 / 25 | 11 / 41, 9.7 / 24 | |
| 390,000/s | 16 / 44, 19 / 94 | 31 / 201, 24 / 82 | |

**`single` has a longer tail than in 0.5,** in every round, on a sixth fewer cores. Its work now lies on one busy loop for each broker, which is the likely cause. The bold step began a second behind, and was not traced.
The host took more from 0.6's runs: its processors waited 13 and 8 s in the first two, against 3 s for the two others together.

## Where the time goes

This is the main job, from [a trace](stalls-of-single-messages.md) of 62256c86b on another such machine, whose disk was quicker. Cells are the median and the p99 in ms. [The limits](where-a-publish-waits.md#the-main-job-at-500000-messages-a-second) count hops of 0.04 ms and syncs of 0.1 on an idle machine.

| Phase | 500,000/s | 700,000/s | Limit | What it does |
| --- | --- | --- | --- | --- |
| To the broker, and back | 0.3 / 1.2 | 0.4 / 1.3 | 0.11 | Sending |
| Gathering | 0.1 / 1.4 | 0.1 / 1.5 | 0 | Waiting for the last round |
| Storing three copies | 1.4 / 4.4 | 2.7 / 10 | 0.25 | On disk: one write takes 0.7 / 2.0, and 1.2 / 4.3. The slowest of three counts |
| Ordering | 2.6 / 5.9 | 3.5 / 11 | 0.26 | Half is waiting for the epoch before. Of its own commit, a voter's sync takes 0.7 / 2.7, and 1.1 / 4.5 |
| **All** | **4.9 / 10** | **7.1 / 22** | **0.6**, and 3.2 with fio's syncs at 500,000/s | |
| The slowest 1% lay beside | A slow write in 28%, and a pause in 12% | A slow write in 94% | | |
| The servers compute on | 5.6 cores of 32 | 6.0 | 2.4 for [the prototype](alternatives/prototype/proto.c) at 500,000/s | |

## What stands in the way

| Target | Result | In the way | The measurement |
| --- | --- | --- | --- |
| 700,000/s within 20 ms, and more than BookKeeper | Carried in every round, which neither other did, but at 45 ms or more | The disk | That load writes 2.27 GB/s, and fio got 1.9 to 2.1. A bystander's syncs are late at the same moments |
| 0.75 of 0.5's cores, and fewer than BookKeeper | 0.86, and 5.9 against 6.9, by the medians | The kernel | It has 62% of the lanes' time and 40% of the root's. In the lanes no method has over 5% |
| 0.8 of 0.5's median | 0.88 | Two syncs in a row, and the wait for an epoch | The table above |
| `single`, 450,000/s | 300,000/s is at the edge | Lanes that are 78% busy make each hold-up several times as long | [The stalls](stalls-of-single-messages.md#the-stalls) |
| `own-connections`, 1.3 times 0.5's rate | Neither holds 300,000/s | A system call or two for each message | [18 µs a message](lanes-for-a-crowd.md#the-cause) |

## The first version, the peak and large files

These ran later, at 2c769f7bc, on one quiet machine of 32 cores. The first working version, 8f1126a, took turns with it twice, each with its own load generator. Steps lasted 6 s, and none had a violation.

| | 8f1126a | 0.6 |
| --- | --- | --- |
| 500,000/s: ack p50 / p99, ms | 15 / 39, 18 / 36 | 5.5 / 12, 5.7 / 15 |
| Server cores there | 8.6, 8.0 | 6.4, 6.0 |
| The peak, in messages a second | 850,000, 775,000 | 892,000, 925,000 |
| 6,400/s: ack p50 / p99 | Not run | 3.2 / 7.0, 2.5 / 6.3 |

On four cores of an overloaded machine the first version once did better. At 100,000/s it had 37 / 116 ms on 3.4 cores, against 44 / 147 on 3.1. It peaked at 254,000/s, against 205,000. That says little at that noise.

**One run with `--retention 4GiB`, and so 27 GB of files, did badly.** It carried 142,000 of 300,000/s offered and then 346,000 of 500,000, with stalls of 9 to 14 s, and 157,000/s at the peak. The benchmark once reported messages left unacknowledged.
The bare disk took 1,288 MB/s over 21.5 GB in the same run, which allows about 390,000/s. [This disk slows down with size](size-of-the-files.md), but that does not explain the stalls, which were not traced. Release 0.5 was not run beside it.
