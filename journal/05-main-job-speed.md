# Where the main job's time goes

The first working version is the tag `first-working`, commit `8f1126a`.

All runs are `bench/main-job` on a 32-vCPU virtual machine with five nodes, f = 2, one reader and 1 GiB of retention unless
said otherwise. They are single runs of 8 to 12 s after 10 to 25 s of warm-up, mostly on JDK 25. Each table is from one
machine. Machines differed by more than most changes did, so compare only within a table. The figures that count are in
[performance.md](../docs/performance.md).

## The problem

At first 300,000 messages/s on disk had a p99 of 30 to 160 ms, and then fell behind. On tmpfs the rate stopped at 1.5 M/s
with no thread over 81% busy. At 2,000 single messages a second the servers burned 5 cores, and p50 was 5 ms.

## Wrong guess: wake-ups

A wake-up costs about 40 µs on these machines, and an acknowledgement takes some fifteen. So we paced every loop with a
token bucket, as a network card coalesces interrupts ([patch](alternatives/paced-loops.patch)).

| Case | Unpaced | Paced |
| --- | --- | --- |
| Disk, 500k/s, a turn each 200 µs | p50 9.5 ms, 6.7 cores | p50 10.3 ms, 6.5 cores |
| tmpfs, full load, a turn each 500 µs (different machines) | 1.50 M/s, 7.9 CPU s/GB | 1.57 M/s, 8.3 CPU s/GB |

It bought nothing. Running the broker and the store on one thread, and the root, shards and index on another, saved a
tenth of the CPU and raised p50 to 11.2 ms. Neither is in the product.

## The disk is one queue

`fio` with six synced writers gave 2.96 GB/s in writes of 1 MiB and 1.30 GB/s in writes of 128 KiB. That fits one server
that takes about 60 µs for a sync and moves 3.5 GB/s. At 500k/s the disk saw 23,000 requests a second. Group commit that
starts the next sync as soon as the last one ends keeps such a disk saturated at any load, and each of an acknowledgement's
two syncs then waits for about two rounds of all the writers. So the aim became fewer writers and fewer syncs.

- **One lane for each node** when five nodes share a machine: 15 open files instead of 30.
- **One entry in flight at the root.** A follower has one append in flight anyway, so more only made the leader sync more.
- **Appends gather while the replicas sync.** We first tried a fixed gap between appends
  ([patch](alternatives/timed-appends.patch)). Gaps of 2 and 3.5 ms cut the CPU from 13.4 to 12.3 and
  11.2 s/GB, and p50 from 11.1 to 10.2 and 10.3 ms. But the right gap depends on the disk, and light load pays it too.
  Waiting for the last sync needs no number, and costs nothing when the writer is idle.

| 500k/s on disk, with ZGC | p50 / p99 ms | Wait for store / order, ms | CPU s/GB |
| --- | --- | --- | --- |
| Append each turn, 4 entries and 16 slices in flight | 10.9 / 23.8 | 5.7 / 6.4 | 13.8 |
| Gathered, 1 entry and 4 slices (JDK 25) | 12.7 / 24.8 | 4.7 / 6.2 | 12.4 |
| The same (JDK 17) | 11.1 / 26.6 | 3.9 / 5.2 | 10.9 |
| The same with G1 (JDK 25) | 10.1 / 20.0 | 3.7 / 5.2 | 10.8 |

The gain is in CPU and in the two waits. The percentiles are within the noise. We did not measure the limit of 4
slices alone, so shards keep their 16. Gathering costs up to one round trip on a
long link, since a writer no longer sends while its replicas sync, unless 1 MiB has gathered.

## Deleting a file stalls the disk

We logged each sync over 12 ms. They came in bursts of 30 to 70 across all nodes, while the disk saw discards. Files of
trimmed segments waited 4 s to be reused, and the demand for them wobbles more slowly than that. So some were deleted,
which holds up this disk for 30 to 80 ms, and others were then grown afresh.

| 500k/s on disk | p99 / p99.9 ms | Discards a second |
| --- | --- | --- |
| Spare files kept 4 s | 90.7 / 137 | 23 |
| Kept 60 s | 31.1 / 51 | 0 |

This was the largest gain. Keeping them for a minute regardless failed the test that an idle disk shrinks back, so they
now stay only while others are being reused.

The fault came back by another door. To bound the disk's use, spare files had been limited to a quarter of the retention,
which was six files at 2 GiB. On a quiet host 500k/s then had seconds with a p99 of 38 to 112 ms, and in the run that we
traced, the worst seconds were those in which the disk discarded 85 or 170 MB. A spare file was in use before, so keeping it cannot raise the
peak, and the limit is back at 32.

| Same host, runs of 12 to 24 s | p99 / p99.9 ms with six files | With 32 |
| --- | --- | --- |
| 500k/s | 94 / 111, and 26 / 46 | 22 / 29 |
| 400k/s | 76 / 118 | 24 / 35 |

## Collectors and huge pages: no change

G1's young pauses are 5 to 12 ms, and up to 40 ms on a noisy machine. ZGC removed them, but its runs were no better at p99
(see above) and it used more CPU. A fixed, pre-touched young generation left pauses of 5 to 20 ms. Huge pages for `malloc`
gave 2.03 M/s against 1.96 M/s on tmpfs, which is noise. G1 stays.

We tried again once the rest had changed, since a node under load pauses for 6 to 26 ms every 3.5 s, and since the compilers
were still at work after 20 s. These are cold clusters at 350k/s on disk, 14 s after 10 s of warm-up, in this order, as other
work on the machine was ending. "Early" is `-XX:CompileThresholdScaling=0.2 -XX:CICompilerCount=6`.

| Ack p50 / p99 ms (CPU s/GB) | First pass | Second pass, backwards |
| --- | --- | --- |
| G1 | 13.7 / 43 (20) | 8.1 / 26 (23) |
| ZGC | 11.4 / 31 (23) | |
| ZGC, early | 9.0 / 27 (21) | 9.2 / 24 (20) |
| G1, early | 9.5 / 24 (21) | 7.3 / 19 (21) |
| G1, early, JDK 17 | | 8.0 / 21 (20) |
| G1, JDK 17 | 8.7 / 24 (25) | 8.1 / 18 (22) |
| ZGC, early, JDK 17 | 8.2 / 20 (22) | 9.3 / 28 (20) |

I had been sure that the pauses set the p99. Without them it was no lower. Compiling early saves about a tenth of the CPU in
a cluster's first half minute, but it made the first seconds worse when three clusters shared 16 cores. Neither is in the product.
A last try on warm clusters had ZGC at 5.2 / 14 ms at 300k/s, where G1 had had 7.5 / 23 a quarter of an hour before. In turn at
400k/s, G1 gave 10.7 / 26, ZGC 10.7 / 31 and G1 11.7 / 32. So that was probably the host.
What makes the p99 of one second 10 ms and of the next 35 was found [later](90-where-the-tail-comes-from.md). A log of every task over 4 ms found one cause, the
46 ms that the first Raft snapshot took on the root's loop. Its code is now loaded at start.

## What is left

On tmpfs about 45% of the servers' CPU is the kernel moving payloads: `pwrite` 13%, sends 13%, receives 12% and `sendfile`
6%. The nodes and the load together use 21 of the 32 vCPUs at 2.0 M/s, with no thread saturated. 4 M/s would need about 42.
Getting there means fewer copies, and not less Java.

On disk the story goes on in [23](23-one-copy-in-memory.md) and [24](24-one-journal-for-each-disk.md).
