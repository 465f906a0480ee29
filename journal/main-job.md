# What limits the main job?

**A later correction:** with `--retention 1GiB` or more, Weft's files were large enough to slow the test disk down, and BookKeeper's were not. [That](size-of-the-files.md) probably explains much of what is put down to hosts below.

## 5. Where the main job's time goes

The first working version is commit `8f1126a`.

All runs are `bench/main-job` on a 32-vCPU virtual machine with five nodes, f = 2, one reader and 1 GiB of retention unless
said otherwise. They are single runs of 8 to 12 s after 10 to 25 s of warm-up, mostly on JDK 25. Each table is from one
machine. Machines differed by more than most changes did, so compare only within a table. The figures that count are in
[performance.md](../docs/performance.md).

### The problem

At first 300,000 messages/s on disk had a p99 of 30 to 160 ms, and then fell behind. On tmpfs the rate stopped at 1.5 M/s
with no thread over 81% busy. At 2,000 single messages a second the servers burned 5 cores, and p50 was 5 ms.

### Wrong guess: wake-ups

A wake-up costs about 40 µs on these machines, and an acknowledgement takes some fifteen. So we paced every loop with a
token bucket, as a network card coalesces interrupts ([patch](alternatives/paced-loops.patch)).

| Case | Unpaced | Paced |
| --- | --- | --- |
| Disk, 500k/s, a turn each 200 µs | p50 9.5 ms, 6.7 cores | p50 10.3 ms, 6.5 cores |
| tmpfs, full load, a turn each 500 µs (different machines) | 1.50 M/s, 7.9 CPU s/GB | 1.57 M/s, 8.3 CPU s/GB |

It bought nothing. Running the broker and the store on one thread, and the root, shards and index on another, saved a
tenth of the CPU and raised p50 to 11.2 ms. Neither is in the product.

### The disk is one queue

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

### Deleting a file stalls the disk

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

### Collectors and huge pages: no change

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
What makes the p99 of one second 10 ms and of the next 35 was found [later](main-job.md#90-where-the-tail-comes-from-on-disk). A log of every task over 4 ms found one cause, the
46 ms that the first Raft snapshot took on the root's loop. Its code is now loaded at start.

### What is left

On tmpfs about 45% of the servers' CPU is the kernel moving payloads: `pwrite` 13%, sends 13%, receives 12% and `sendfile`
6%. The nodes and the load together use 21 of the 32 vCPUs at 2.0 M/s, with no thread saturated. 4 M/s would need about 42.
Getting there means fewer copies, and not less Java.

On disk the story goes on in [23](disk-writes.md#23-one-copy-in-memory-three-on-the-disk) and [24](disk-writes.md#24-a-file-for-each-segment-or-one-journal-for-each-disk).

## 90. Where the tail comes from, on disk

### The problem

[05](main-job.md#5-where-the-main-jobs-time-goes) ends with a question: why is the p99 of one second 10 ms and of the next 35? The number is the
highest rate under a bound on the p99, so this decides it. All runs are five nodes on one 32-vCPU machine with one virtual disk.
Unless a line says "idle", other work ran on 13 of its cores.

### What the traces showed

The client logged each slow acknowledgement, the nodes each slow sync and each file taken or deleted, and `perf` the
scheduler and the disk's requests, all on one clock.

**The disk is a polling system, and an acknowledgement waits for about 5.5 of its rounds.** It serves requests in order, at about
13 µs each and 2.5 GB/s. With N streams that sync as soon as they can, at a cost of o for each sync, a round takes N·o/(1 − ρ),
where ρ is the share of its time that the bytes take. With 15 segments and the root's logs that fits the means:

| Messages/s | ρ | One sync, ms | Wait for the store | Wait for the order | Ack p50 |
| --- | --- | --- | --- | --- | --- |
| 400,000 | 0.5 | 1.1 | 2.5 | 3.5 | 6.7 |
| 600,000 | 0.8 | 2.6 | 7.0 | 7.4 | 13.0 |
| 700,000 | 0.9 | 5.0 | 12.2 | 10.5 | 26.0 |

**At 600,000/s the tail is the disk's bad moments, multiplied.** With no collection and no file being grown, the worst bursts were
60 to 290 ms in which every node's syncs took 9 to 19 ms, and the disk answered nothing for 3 to 15 ms at a time. A fifth less speed takes ρ to 1.

**At lower rates it was the collector, after all.** At 500,000/s, six of the 14 worst bursts had a pause in them. Five nodes paused
three times a second for 8.5 ms on average, which is 2.5% of the time, and every acknowledgement needs most of the five. They
were copying decoded epochs. [05](main-job.md#5-where-the-main-jobs-time-goes) had cleared the collector, from single runs on a drifting host. The
cure was to keep epochs as bytes, and then off the heap.

**The swings with more retention are the host's.** A C program that overwrote 15 files with synced 1 MiB writes held 2.2 to 3.1 GB/s
on 10 GB of files. On 45 GB it fell to 0.4 GB/s after 27 GB, for 25 s. That is the 150,000 messages/s that we had seen.

### Collectors

Fresh clusters at 600,000/s on the idle machine, 12 s after 15 s, forwards and then backwards. Pauses are summed over the nodes.

| | Ack p50 / p99 ms | Paused, ms | Server cores |
| --- | --- | --- | --- |
| `8569a0f`, G1 | 8.9 / 24 | 116 | 8.1 |
| Epochs as bytes, G1 | 9.5 / 28, 8.8 / 26 | 50, 54 | 7.3, 7.9 |
| The same, with 256 MiB of young generation on huge pages | 8.8 / 32, 8.4 / 22 | 0, 0 | 7.4, 8.0 |
| The same, and compiling early | 9.0 / 32 | 55, with one pause of 47 | 7.8 |
| ZGC, with a collection each second | 8.6 / 21, 8.7 / 27 | 0, 0 | 8.2, 8.3 |

None differs at this rate, so G1 stays. ZGC with no timer took 17,000 page faults a second, since it spreads over fresh memory. The heap
is now on huge pages, for the quicker exit that [12](commit-latency.md#12-where-an-acknowledgements-time-goes-at-the-root) measured.

### Trying many things in one run

The host drifts by more than any of these changes. So one cluster switched between settings every 120 or 300 ms, by the machine's clock,
and the client sorted its waits by the setting in force ([patch](alternatives/switched-settings.patch)). Several clusters side by side
did not work: the idle ones scrubbed and deleted their spare files, and together they outgrew the host's cache.

| Change | Ack p50 / p97 ms, without and with | |
| --- | --- | --- |
| At most 512 KiB in a sync | 13.9 / 37 and 13.4 / 32; 6.4 / 21 and 6.7 / 28 | No gain. Smaller syncs clear a backlog more slowly |
| Direct writes in pieces of 256 KiB | 13.9 / 37 and 13.2 / 54 | Worse |
| Loops spin for 100 µs before they sleep | 6.4 / 21 and 6.7 / 21 | No gain |
| No gathering, or up to 1 MiB | 5.7 / 15 and, with 1 MiB, 8.4 / 18; 6.4 / 21 and, with none, 6.7 / 21 | 128 KiB stays |
| Two entries in flight at the root | 5.7 / 16 and 7.7 / 17 | Worse |
| Two slices in flight | 6.4 / 21 and 8.0 / 25 | Worse |
| Every follower syncs every entry | 8.8 / 29 and 9.3 / 23; 9.9 / 27 and 10.1 / 30 | Undecided, so the quorum stays |
| No copy in the page cache | 57 / 425, in a run of its own | The reader fell behind, and read 722 MB/s from the disk |

### One direct write at a time

The root's small sync makes three trips through the queue, each behind every payload in it. So each node let only one large direct
write into the queue, which costs the disk nothing while other nodes keep it busy.

| Messages/s | Without: p50 / p97 ms | With |
| --- | --- | --- |
| 550,000 | 13.9 / 37 | 11.8 / 30 |
| 500,000 | 5.7 / 15 | 5.7 / 16 |
| 550,000 | 6.4 / 21 | 6.2 / 15 |
| 600,000 | 8.8 / 29 | 8.1 / 19 |
| 620,000 | 10.5 / 39 | 9.8 / 37 |
| 600,000, as a budget of 256 KiB | 10.5 / 26 | 9.9 / 27 |
| 550,000, the same | 14.8 / 41 | 14.3 / 42 |
| 500,000, the same, with only these two cases for 100 s | 16.5 / 38 | 16.2 / 37 |

After the fourth row I was sure of it. Writes through the page cache cannot be held back in this way, since Java starts them only
inside the sync. Holding the lock through that sync was worse (7.5 / 18 against 5.7 / 16).

The longest run shows 2%, and the peak did not move (799k to 927k/s with it, 852k to 928k without). It would also cost a node with a
quick disk of its own some parallelism. So it is [not in the product](alternatives/short-disk-queue.patch).

### Fragmented memory

After 100 minutes of tests, the idle machine gave an ack p50 / p99 of 17 / 55, 49 / 956 and 26 / 83 ms at 700,000, 800,000 and 900,000/s. In runs of 60 s it gave 13 / 41 at 600,000/s and
11 / 49 at 500,000. Only 6 GB of its free memory was in blocks of 4 MiB. Small pages make more pieces of each write, and this disk is paid by the request.

So we had a program touch 104 GiB of huge pages and end, after which 96 GB was in such blocks. `fio` went from 1.1 to 1.6 GB/s, and the next run at 600,000/s gave 5.1 / 15, over 10 s.
Five runs of 60 s at 600,000 and 700,000/s then had a p50 of 6 to 7 ms.

That is one trial, and not the whole story. The very next run, at 500,000/s, gave 16 / 59 with memory still whole, so the host drifts by as much.

### What would still help

Only a smaller ρ or a smaller N. The [journal](disk-writes.md#24-a-file-for-each-segment-or-one-journal-for-each-disk) cuts N, and with it the median. A disk for each node
does both, and a disk for the root's log (`root.dir`) takes the order out of the queue.

## 202. The main job's tail, again

### The problem

The main job holds a p99 of 20 ms only up to 40% to 65% of its peak. [90](main-job.md#90-where-the-tail-comes-from-on-disk) blamed the queue of the
one disk that five nodes share. We looked for anything in the write path that adds to it, and found nothing whose removal helps.

### What the disk does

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

### Designs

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

That is what [one journal for everything](disk-writes.md#24-a-file-for-each-segment-or-one-journal-for-each-disk) gave too: a lower median and the same p99. The three last rows
ran the same code at the same rate at the same time, and their p99 differs by a factor of four.

### The choice

The heavy path stays as it was, and **the main job's number did not move through it.** The journal for small appends cannot help
here, since it would double the bytes.

## 276. Looking for what lengthened the main job's tail

**Problem.** With the journal, hedges, pacing, gathered shards and few writers all in place, the main job at 600,000/s had an ack p99
of 24 to 38 ms, where 2a076a4 had 14 to 26. Each change had been measured on light loads, and none on this one.

One cluster switched them off in turn while it ran ([patch](alternatives/switched-mechanisms.patch)). Five nodes, JDK 25, 1 GiB of
retention, `bench/point --workload main --prime 20 --warmup 1 --seconds 2`. Cells are the ack p99 of each trial in ms.

| Off, at 600,000/s | Six trials | Median |
| --- | --- | --- |
| Nothing | 117, 74, 45, 87, 27, 8 | 59 |
| Hedges | 37, 42, 35, 64, 53, 19 | 39 |
| Pacing | 116, 89, 42, 69, 151, 21 | 79 |
| Syncs on the follower's loop | 55, 81, 48, 46, 21, 25 | 47 |
| The scrub, few writers and the journal | 35, 72, 66, 82, 6, 29 | 50 |
| All six | 40, 62, 49, 31, 21, 36 | 38 |

**A wrong guess.** Both rows without hedges were the best, and a hedge to the same shared disk can only add to its queue. But twelve more
trials each at 500,000/s gave a median of 17 ms with hedges (12 to 59) and 22 without (10 to 195).

The same code gave 8 ms and 117 within three minutes, so this machine cannot resolve a difference of 10. **The cause is not found, and
nothing was changed.** Not switched here: gathering, which gave about half of the difference in three runs of its own; segments that
are half as large under a small retention; admission by delay, which lowered the peak when it was measured alone; and the summaries.

## 270. Figures of the second release, and of the first

The page of 2a076a4 is kept whole below. The write path, the commit path, flow control and filtered reads have changed since, so
[the manual](../docs/performance.md) keeps only what was measured again.

### The page at 2a076a4

Figures on disk are from commit `f79e2d2`, on one machine. Those on tmpfs are from others, at `ffdca07`, which differs only in when a publisher
sends a late batch again. All are 32-vCPU virtual machines (AMD EPYC, 125 GiB, Linux 6.18, ext4 on a virtual disk) that
run the nodes and the load together, with Temurin 25.0.3 for both systems. Their hosts are shared and their speed drifts within minutes, so
**compare only within a table**. No run had a violation. [scale.md](../docs/scale.md) has larger clusters.

The main job is five nodes with f = 2, so three synced copies; 1,000 publishers with Zipf rates; batches of 64
incompressible 1 KiB messages; and one reader that checks every byte. Settings are the defaults, with 2 GiB of retention
for each broker. A rate counts messages that were both acknowledged and delivered. A *peak* has no bound on latency.
[benchmark.md](../docs/benchmark.md) defines the other terms.

#### Targets

| Case | Target | Result | Verdict |
| --- | --- | --- | --- |
| Highest rate with ack p99 within 20 ms, on disk | As high as possible, for 60 s | 400,000/s in three runs of three. Every run from 500,000 to 700,000/s missed, the best at 20.4 ms | |
| Peak on disk, against the disk | 80% of its synced rate over three | More than `fio` reached | Met |
| Peak on disk, against synced Kafka | Twice; aim for four times | 4.5 times 48 partitions, 10 times one | Met |
| Peak on tmpfs, against Kafka's 48 partitions | Twice, or about 4 M/s | 1.8 times; 2.2 M/s | Missed |
| Server CPU for each GB, at the peak | A third of Kafka's | On disk 0.21 of 48 partitions and 0.30 of one. On tmpfs 0.49 | Met on disk, missed on tmpfs |
| Ack latency on disk at half of Kafka's peak | Half of Kafka's p50 and p99 | Under a tenth of each | Met |
| Ack p50 at light load | Twice five round trips and two syncs, about 2.1 ms | 5.0 ms, one run | Missed |
| Ack p99.9 at 70% of the peak, on disk | 50 ms | 42 and 48 ms at 700,000/s, which is 67%. Four of nine runs at 500,000 and 600,000/s had 62 to 91 | Met only while the machine was quick |
| Five full readers, on disk | 80% of the rate | 87%, one run | Met |
| One publisher alone, on tmpfs | 1.5 GB/s | 1.83 GB/s | Met |
| Tiny batches | 2 M/s, and 400,000/s on own connections | 1.80 M/s, and 401,000/s in one run of two | Missed, and met once |
| No allocation for a message or batch | None | 287 bytes for a tiny batch, and 4.8 KB for a large one | Missed |
| Worst stall when a node fails | 300 ms for a broker; 1 s, and aim for 500 ms, for the others | On disk at 600,000/s: 310 ms for a broker, 292 for a shard and 385 for the leader | Missed in one broker's trial of eight |
| Rolling restart | No stall over 250 ms | 136 ms, one run | Met |
| TLS, on tmpfs | 70% of the rate | 68% | Missed, narrowly |
| 30 and 300 groups | 70% of loopback TCP | 70% and 69%, in one run with a low baseline | Missed against a usual baseline |
| Replay | 2 GB/s from memory, 70% of the disk's rate cold | 4.6 GB/s, and 93% | Met |
| A reader 20 s behind, on tmpfs | Ack p99 at most doubles | It caught up in 12 s, and the p99 rose 2.4 times | Missed |
| Seeks | As quick in 100 M messages as in 1 M | 4.5 ms against 5.0 | Met |
| Delivery p99 with five groups | Within 5 ms of ack p99 | 0.1 ms more | Met |

#### The main job, on disk

Each run is a fresh cluster, warmed for 20 s at its rate. Every run of 60 s is listed. They were spread over 40 minutes.

```sh
bench/main-job --retention 2GiB --warmup 20 --seconds 60 --rate 400000
```

| Messages a second | Ack p50 ms | Ack p99 | Ack p99.9 | Delivery p99 | Held |
| --- | --- | --- | --- | --- | --- |
| **400,000** | 5.5, 5.3, 6.0 | **13.1, 15.7, 19.1** | 27, 31, 31 | 13.6, 16.2, 19.6 | 4% to 5% |
| 500,000 | 10.6\*, 15.6, 7.8, 8.5, 7.2 | 49\*, 59, 23.3, 21.4, 26.9 | 64\*, 91, 35, 34, 74 | 49\*, 68, 23.9, 21.8, 27.6 | 8% to 16% |
| 600,000 | 13.0\*, 7.2, 6.0, 6.2 | 41\*, 20.4, 23.7, 21.3 | 62\*, 38, 36, 33 | 42\*, 21.1, 24.3, 22.0 | 7% to 13% |
| 700,000 | 6.6, 7.3 | 22.6, 26.0 | 42, 48 | 23.3, 26.7 | 9% to 10% |
| 100, with `--batch 1`, for 8 s | 5.0 | 8.0 | 20 | 7.8 | 0% |
| 1,033,000, the peak, for 6 s | 86 | 217 | 447 | 223 | 33% |
| 902,000, the same with `--readers 5` | 95 | 318 | 480 | 328 | 34% |

\* The machine's free memory was fragmented by earlier work. It was then compacted, by touching most of it as huge pages
([journal](main-job.md#90-where-the-tail-comes-from-on-disk)), and everything else on disk was measured afterwards.

The p99 rises slowly with the rate, so the host decides much: 700,000/s at one time did better than 500,000/s at another.

#### Against earlier versions, on disk

Three rounds in turn, on fresh clusters at 300,000/s, for 10 s after 13 s. `--weft` picks the version, with its own client.

| Version | Ack p50 ms | Ack p99 | Delivery p99 | Server CPU s/GB |
| --- | --- | --- | --- | --- |
| This one | 3.0, 2.8, 3.6 | 9.5, 6.1, 8.2 | 10.0, 6.6, 8.2 | 19.0, 18.4, 18.5 |
| `8569a0f` | 3.1, 3.3, 3.9 | 6.7, 6.8, 8.2 | 6.5, 7.1, 8.5 | 18.9, 18.4, 20.2 |
| `first-working` (`8f1126a`) | 6.5, 7.6, 8.8 | 48, 30, 54 | 51, 44, 57 | 26.8, 26.2, 28.6 |

This version is **no quicker than `8569a0f`** at this rate. Against `first-working` its p99 is about a sixth.

#### Against Kafka, on disk

Three rounds in alternating order, each on fresh servers after 14 s of full load. A run is measured for 6 s, after 4 s more. Medians, with ranges.

```sh
bench/compare --media disk --cases kafka-1-synced,kafka-48-synced,weft --steps fio,peak,curve \
  --prime 14 --warmup 4 --seconds 6 --loads '' --rates 100000 --tunings large
```

| System | Total order | Peak, thousand/s | Server CPU s/GB then | At 100,000/s: ack p50 ms | p99 | CPU s/GB |
| --- | --- | --- | --- | --- | --- | --- |
| Weft | Yes | 1,044 (1,009 to 1,079) | 6.5 (6.5 to 6.7) | 3.3 (3.3 to 3.4) | 7.2 (6.5 to 8.4) | 46 |
| Kafka 4.4.0, synced, 1 partition | Yes | 101 (97 to 140) | 21.8 (13.5 to 24.1) | 246 (180 to 255) | 824 (398 to 824) | 24 |
| Kafka 4.4.0, synced, 48 partitions | No | 234 (230 to 243) | 30.7 (29.1 to 31.3) | 304 (296 to 314) | 1,031 (773 to 1,102) | 67 |

![Latency against throughput, on disk](latency-on-disk.svg)

- Kafka has the producer setting with the highest peak in an earlier try, 12 producers with 1 MiB batches. Others may give it a lower latency.
  For one partition, 100,000/s is its peak and not half of it.
- Weft's nodes use nearly five cores even at 100,000/s, which is twice the CPU of one Kafka partition.
- Three copies at Weft's peak are 3.2 GB/s. `fio` synced 2.1 to 2.5 GB/s at best, so it understates this disk.
- 33% of batches were held at Weft's peak, and under 1% at 100,000/s.
- On another such machine the disk slowed to 0.4 GB/s once about 27 GB of distinct data was in use. With 8 GiB of retention for each broker, the peak there dipped to about 150,000/s.

#### Failover, on disk

The longest that a publisher or a reader waited, in each of four trials at 600,000/s. [failures.md](../docs/failures.md) defines it.

```sh
bench/failover --retention 2GiB --rate 600000 --trials 4 --repairs 0 --seconds 2
```

| Node | Killed, ms | Paused, ms |
| --- | --- | --- |
| Only a broker | 140, 110, 108, **310** | 218, 228, 173, 237 |
| A shard's | 155, 140, 292, 289 | 272, 253, 225, 184 |
| The root's leader | 385, 224, 281, 240 | 298, 330, 250, 186 |

With no fault the p99 was 43 ms and the longest stall 61 ms. In six of the 24 trials the p99 was not back to normal after 2 s.

`bench/rolling-restart --seconds 45` restarted five nodes at 100,000/s with no error at the clients and a longest stall of 136 ms.

#### Reads, on disk

In one run, `bench/reads --steps cold` replayed 1.3 GB/s with nothing in memory, where `fio` read 1.4.

#### Against Kafka, on tmpfs

**Data is on tmpfs, where a sync does nothing.** Three rounds in alternating order on each of two machines, each
on fresh servers. A run is measured for 10 s, after 25 s of full load.

```sh
bench/compare --media tmpfs --cases kafka-48,weft --steps peak --tunings many --prime 17 --seconds 10
bench/main-job --data /dev/shm --retention 1GiB --publishers 1 --warmup 18 --seconds 6
```

| System, on tmpfs | Total order | Peak, thousand/s | Server CPU s/GB | Target |
| --- | --- | --- | --- | --- |
| Kafka 4.4.0, 48 partitions | No | 1,214 (811 to 1,274) | 12.8 (12.3 to 15.4) | |
| Weft | Yes | 2,189 (1,617 to 2,327), or 1.8 times | 6.3 (6.0 to 6.5), or 0.49 | Twice the rate, at a third of the CPU. **Both missed** |
| Weft, one publisher alone, three runs | Yes | 1,787 (1,722 to 1,837), or 1.83 GB/s | 6.1 (5.7 to 6.3) | 1.5 GB/s. Met |

- Round by round Weft had 1.30, 1.41 and 1.80 times Kafka's rate on one machine, and 2.58, 2.15 and 1.81 on the other. Their virtual CPUs
  waited 910 and 578 s for the host, in about 305 s. The two systems' best runs differ by 1.83 times. The CPUs waited 5 s in the runs of one publisher.
- Kafka has 128 producers with 128 KiB batches, its best setting in an earlier try. On the second machine its brokers took 13 to 16 cores
  and its clients 7 to 9. Weft's took 14 to 15, and 6.
- 40% to 43% of Weft's batches were held there, and 78% with one publisher.

#### Reads, on tmpfs

One run, with every delivered message checked. The virtual CPUs waited 247 s for the host in these 186 s.

```sh
bench/reads --data /dev/shm --steps groups,relays,seeks
bench/reads --data /dev/shm --steps behind --behind-retention 17500
```

| Full groups, at the peak | Delivered, GB/s | Of loopback TCP's 20.1 GB/s | Ack p99 ms | Cores, servers + client |
| --- | --- | --- | --- | --- |
| 1 | 2.4 | 12% | 83 | 16.6 + 6.3 |
| 5 | 7.9 | 39% | 78 | 14.4 + 9.9 |
| 30 | 14.1 | 70%. Just meets 70% | 76 | 13.5 + 13.3 |
| 300 | 13.8 | 69%. **Misses** 70% | 57 | 11.5 + 15.9 |

That baseline is low. Other runs measured 18 to 24 GB/s, and against a usual 22 **both miss**, at about 64%. Both sides use the kernel's default, BBR.
With Reno, plain TCP gains far more than Weft does ([journal](reading-the-log.md#96-many-groups-and-tiny-batches-pacing-windows-and-names)).

| Case | Target | Result | Verdict |
| --- | --- | --- | --- |
| Five groups at 769,000/s, half of their peak | Delivery p99 within 5 ms of ack p99 | 8.0 against 7.9 ms. The medians are 3.9 and 3.8 | Met |
| One reader's replay from memory | 2 GB/s | 4.6 GB/s from the brokers, and 2.7 through two relays | Met |
| What brokers send to two relays, at 15,000/s | Level from 5 to 300 groups | 1.03 times the log with both. The 300 got 4.8 GB/s, but **ran seconds behind**, with a delivery p99 of 5.3 s | Met for the bytes |
| A reader of 1 topic in 100, or of 2 key slots in 256 | About 1% of the bytes | 0.96% and 0.83% | Met |
| From a seek to its first message, p50 / p99 | About the same in 100 M messages as in 1 M | 4.5 / 13.7 ms against 5.0 / 16.3 | Met |
| A reader 20 s behind, at 1,210,000/s, half of the peak | It catches up, and ack p99 at most doubles | 40 GB in 12.4 s. The p99 went from 7.0 to 16.8 ms | **Missed**: 2.4 times |

The last row is from another machine, which waited 4 s for its host. On the first, which waited 1,735 s in 178, half of the peak was only
321,000/s, and the p99 went from 78 to 98 ms.

#### Tiny batches, on tmpfs

40,000 Zipf publishers, with one 100-byte message in each batch.

```sh
bench/main-job --data /dev/shm --retention 1GiB --publishers 40000 --size 100 --batch 1 --warmup 15 --seconds 10
bench/own-connections /dev/shm 400000 --warmup 30 --seconds 10
```

| Connections | Thousand batches/s | Ack p50 / p99 ms | Held | Target |
| --- | --- | --- | --- | --- |
| Shared, the peak of six runs on two machines | 1,795 (1,707 to 2,069) | 30 / 136 | 19% | 2,000. **Missed** by 10% |
| Their own, on ten nodes, one run of two | 401, of 400 offered | 56 / 457 | 8% | 400. Met |

The virtual CPUs waited about 130 s for the host in each of the first, and 265 s in the last. **The other run with own connections failed**:
it waited 968 s in 74, had only a quarter of the messages acknowledged, with no violation, and exited with 1. Its errors were not kept.

#### TLS, on tmpfs

`bench/tls --data /dev/shm`: the main job's peak for 6 s, in three alternating rounds on fresh clusters.
The virtual CPUs waited 101 s for the host in these 191 s.

| | Thousand messages/s | Server CPU s/GB | Target |
| --- | --- | --- | --- |
| Plain | 2,290 (2,259 to 2,345) | 6.7 (6.6 to 6.8) | |
| TLS | 1,557 (1,546 to 1,626), or 68% | 9.6 (9.4 to 9.9) | 70%. **Missed**, narrowly |

#### What the servers allocate, on tmpfs

`bench/allocation`, one run, sampled by the JDK's flight recorder on all five nodes. The virtual CPUs
waited 92 s for the host in its 145 s.

| Batches | Messages/s | MB/s | Bytes for each batch | Root | Index | Shard | Broker | Store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64 of 1 KiB | 200,000 | 38 | 12,039 | 8,181 | 969 | 1,263 | 674 | 832 |
| 64 of 1 KiB | 800,000 | 60 | 4,818 | 2,666 | 226 | 715 | 541 | 607 |
| One of 100 B | 150,000 | 74 | 492 | 340 | 11 | 91 | 17 | 32 |
| One of 100 B | 600,000 | 172 | 287 | 242 | 3 | 25 | 7 | 9 |

The target is no allocation for a message or a batch, and it is **missed**. Most of the first row is the cost of its 2,100 epochs a second.
In the last row, arrays from decoding (`Wire.readBytes`) are 145 bytes for each batch, and Raft entries (`Entry.encode`) are 32.

#### Other loads and commands, on tmpfs

`bench/wide --data /dev/shm`, one run, with 3 s for each load. The virtual CPUs waited 166 s for the host
in its 231 s. These cases have no targets.

| Case | Result |
| --- | --- |
| 1 GB of 100-byte lines: `weft publish`, `weft read` | 3.1 and 2.2 s. With lz4 3.0 and 2.2 s, and with zstd 3.9 and 2.6 s |
| The same with `read --topic`, `read --format json` | 2.0 and 6.8 s |
| Peak with messages of 10 B, 100 B | 8.3 and 9.9 M/s |
| Of 1 KiB, 32 KiB, 1 MiB | 2.18, 2.41 and 2.24 GB/s |
| A future for each message, of 100 B and 1 KiB | 7.4 and 2.3 M/s |
| 1 KiB of noise with lz4, zstd | 1.45 and 0.71 M/s |
| One group; one that four members share | 2.45 and 1.69 M/s |
| Four readers, each filtering one topic of four | 1.76 M/s, with the load waiting for them as for full readers |
| 40,000 publishers with one 100 B message in each batch | 1.74 M/s |
| Opening 1 and 40,000 publishers in a cold JVM | 58 and 421 ms |
| Starting five nodes; a killed one, until it votes | 2.9 and 2.2 s |
| `weft --version`; `status`, `publish` and `read` | 417 ms; 591 to 746 ms |

### Every run of the second release

The commands are in the manual. Each cell is ack p50/p99, delivery p99 (ms) and server cores. Columns are the three rounds. No run had a
violation. "Old" is 2a076a4. "Wait" is how long the virtual CPUs waited for the host, in seconds.

```text
Main job at 77c8dbbe, 4 s. BookKeeper was primed for 9 s at 300,000/s. Wait: old 15, 1, 1; new 6, 3, 5.
old 6400   2.7/7.5 7.7 0.8       2.5/31.6 31.7 0.7     2.9/340.7 341.0 0.9
old 400k   6.1/12.3 12.4 7.1     5.8/10.8 11.0 6.6     6.6/13.5 14.2 6.9
old 600k   9.4/19.3 19.8 7.0     8.0/13.9 14.4 6.8     8.7/19.6 20.0 6.7
old 700k   10.8/49.7 52.2 7.2    9.1/22.1 22.6 6.9     11.4/26.3 26.7 6.7
old 850k   21.0/78.7 87.9 7.1    24.4/207.1 218.2 6.5  79.9/553.5 565.2 6.4
old peak   939,152               931,376               881,184
new 6400   2.9/11.6 11.9 0.9     2.8/15.9 16.1 0.9     2.8/53.2 53.5 0.9
new 400k   7.5/20.2 20.9 6.7     6.2/26.6 27.6 6.3     6.1/13.7 14.1 6.6
new 600k   8.8/36.3 39.8 6.9     9.5/31.6 32.5 6.7     8.1/24.0 24.6 6.6
new 700k   10.3/39.1 42.1 6.6    12.8/29.5 30.8 6.6    10.2/32.5 34.8 6.5
new 850k   17.0/66.7 75.3 7.2    39.3/681.0 688.1 7.0  19.6/53.2 59.0 6.7    (the second acknowledged 801,792/s)
new peak   946,512               747,600               825,920
BK 6400    1.4/4.1 9.1 0.4       1.5/5.3 8.5 0.4       1.4/4.4 7.1 0.4
BK 400k    2.2/12.3 20.3 5.7     2.6/10.0 16.0 5.6     3.2/11.1 15.3 5.5
BK 500k    2.9/13.6 21.3 6.7     4.2/25.0 29.6 6.0     4.8/18.4 22.8 6.1
BK 600k    3.6/15.6 19.2 6.4     5.9/24.7 29.7 6.0     10.6/38.7 44.4 5.9
BK peak    761,246               697,318               637,176

Main job at 59e5cb8e, 10 s. "Spread" is new with shard.gather.batches=0. Wait: old and spread 33, 2, 1; new 4, 1, 2.
old 400k        8.3/97.1 103.3 6.0    4.9/9.5 9.9 6.3      5.4/15.6 15.9 6.2
old 600k        14.2/129.3 140.9 7.1  9.8/26.3 27.1 7.1    9.5/25.7 26.7 7.0
spread 600k     11.8/30.3 31.1 8.1    11.9/32.0 32.9 7.5   9.6/24.0 24.6 7.4
new 600k        13.6/38.4 40.0 7.3    12.5/32.7 34.4 6.8   10.2/33.0 34.5 6.8
new 400k, 60 s  5.6/13.8 14.4 5.9     5.3/13.7 14.3 5.7    5.2/14.6 15.2 5.7   (p99.9 27, 23, 36)

Twelve nodes at 24a9612d, 3 s. Wait: old 433, 33, 37; new 280, 155, 30.
old single 100k    26.2/54.9 56.1 11.9    14.7/22.2 23.0 10.4    12.7/21.0 21.6 10.5
old single 200k    36.7/82.5 82.5 10.5    17.1/32.3 33.5 10.8    16.5/30.0 31.2 10.5
old single 5000    13.5/100.0 100.5 7.5   5.9/352.8 353.0 6.5    5.1/26.3 26.8 7.4
old dispatch 100k  29.7/63.9 66.4 8.7     12.9/22.8 23.0 10.4    10.9/22.6 23.2 10.1
old dispatch 250k  40.5/104.6 104.8 9.4   16.8/80.1 86.3 10.6    18.3/71.9 83.6 10.5
new single 100k    15.1/31.9 33.3 9.5     10.6/29.7 31.0 9.3     12.8/59.6 60.8 11.4
new single 200k    26.5/65.1 68.5 11.8    22.9/58.9 64.2 10.5    16.7/29.1 31.2 10.8
new single 400k    276/3072 3080 12.3     116/3019 3029 11.4     82/3183 3185 12.0
new single 5000    6.8/319.2 320.3 7.0    6.3/53.0 53.6 8.8      4.2/22.4 23.0 4.9
new dispatch 100k  15.1/41.3 44.2 9.5     10.8/23.9 24.7 8.7     7.6/17.9 19.0 8.0
new dispatch 250k  22.1/94.5 96.0 10.3    23.1/80.8 82.8 9.9     15.4/49.2 50.5 10.9
new dispatch 400k  33.7/232.3 237.6 11.2  45.4/1763 1764 10.6    41.5/316.2 323.3 12.0
new groups 100k    13.7/38.4 42.3 9.7     13.6/37.9 45.3 9.4     11.1/36.5 44.7 9.4
new groups 200k    17.2/43.4 50.9 10.8    18.8/46.5 56.4 10.8    25.8/59.5 66.0 11.3
Old groups and new shared were cut off by the command's time limit before their first line.

Failover at 6ac62676, 700,000/s: the publishers' and readers' stalls, in ms. Wait: 7, 6, 3.
no fault      279,795/s, p99 14,443   699,891/s, p99 38   364,301/s, p99 14,295
broker kill   957 153                 1211 108            165 42
broker pause  595 186                 777 164             213 70
leader kill   509 175                 894 150             566 144
leader pause  637 143                 596 148             952 372
```

Spread shards gave a slightly lower p99 at 600,000/s, but three short runs are too few to change the default. Readers stalled far less than
publishers, so the long stalls may be some publishers waiting behind a backlog, and not the time to detect a fault. That was not traced.

## 290. Few writers under a heavy load, on one machine

### The problem

Entries 90, 202 and 276 had ended with "the host's noise". At 700,000/s the main job had an ack p50 / p99 of about 15 / 35 ms, and
twelve nodes fell behind at 400,000 single messages. We did not know how far that was from what the disk allows.

### The roofline

[A C program](alternatives/switched-writers.patch) makes only the disk's requests: W writers with three streams each, and behind them a root with three small
syncs, open loop. Each cell is the range of six medians, on a quiet 32-vCPU machine at 700,000/s. One run of the six had a bad spell, which is the 7.3 and its 16.

| Layout | Streams | Ack p50 ms | p99 |
| --- | --- | --- | --- |
| Five writers, as Weft had | 15 | 3.2 to 4.8 | 5.7 to 11 |
| The same, all direct | 15 | 3.0 to 7.3 | 5.2 to 16 |
| The same with no inode writes, which nothing documents | 15 | 2.5 to 4.2 | 4.1 to 7.8 |
| One file for each node, with a region for each stream | 15 | 2.3 to 3.5 | 4.3 to 6.7 |
| Two writers | 6 | 2.3 to 2.7 | 4.1 to 5.1 |
| One journal for each node, as the stored format | 5 | 1.9 to 2.5 | 3.0 to 4.3 |
| One writer | 3 | 1.9 to 2.4 | 3.4 to 4.8 |

**A wrong guess:** that the inode and the flush were the cost. It is the number of streams. The disk takes about 230 µs for a MiB from huge pages (400 from small ones), and
each stream always has a request waiting. So a round of N streams takes N × c / (1 − ρ), where c is the fixed cost of a sync and ρ the part of the time that the bytes take.

Weft, on the same machine in the same minute, took four times as long as its own row. We added what the model lacked, one thing at a time (p50, three runs):

| The model, with | ms |
| --- | --- |
| Nothing more | 3.8, 4.1, 3.5 |
| New bytes in each write | 4.9, 4.5, 4.0 |
| Appends that share a block with the last | 4.0, 4.3, 4.8 |
| Files that were first grown in small steps | 4.6, 4.7, 4.3 |
| All three | 5.6, 7.0, 5.8 |
| All three, while Weft carried 700,000/s on tmpfs beside it | 9.6 on a quiet host; 18.5 and 31.5 while the host was short of processors |

Weft's own p50 on tmpfs was 3.2 ms in the quiet run. So nothing is hidden in its disk path: **the virtual disk is a thread of the host, and it slows down when the machine is busy.**
Each small cost raises ρ, and at 700,000/s ρ is near 0.8. Only N is ours to lower.

### Designs

One cluster switched designs every 330 ms, in random order, and the waits were sorted by the design in force. Runs of whole seconds had shown only the host. Cells are the ack p50, and the
median of the slices' p99s, in ms.

| Main job, five nodes, 600,000/s | Run 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Five writers | 8.4 / 16.2 | 11.4 / 19.7 | 10.6 / 16.9 | 13.6 / 20.6 |
| The same, with one append in each round | 9.1 / 13.8 | 13.9 / 21.5 | 13.1 / 24.7 | 15.6 / 23.1 |
| Three writers | 6.5 / 11.6 | 9.1 / 15.6 | 8.6 / 14.1 | 11.3 / 18.1 |
| **Two writers** | 6.6 / 13.6 | 7.6 / 12.8 | 7.6 / 12.8 | 10.6 / 18.4 |
| Two that change every 50 ms | 7.3 / 18.9 | 9.0 / 16.8 | 8.0 / 12.9 | 11.5 / 19.5 |
| Two, with one append in each round | 8.1 / 16.0 | 12.4 / 19.6 | 11.8 / 17.4 | 13.6 / 20.8 |
| Two, with rounds 0.5 ms apart in place of 2 | 6.1 / 11.5 | 7.6 / 13.4 | 7.4 / 14.6 | 8.3 / 13.8 |
| Two, with no scrub and no hedges | 5.8 / 10.8 | 8.0 / 14.0 | 7.7 / 11.4 | 8.8 / 14.1 |

| Single messages, twelve nodes, 300,000/s | Run 1 | 2 |
| --- | --- | --- |
| As it was: spread over all twelve | 17.4 / 49.8 | 16.4 / 26.3 |
| Four writers | 10.3 / 25.4 | 8.0 / 17.3 |
| Three | 8.6 / 34.9 | 7.0 / 13.4 |
| Three that change every 50 ms | 10.6 / 23.2 | 8.3 / 17.4 |
| **Two** | 7.7 / 23.7 | 6.4 / 13.8 |

Few writers by themselves take a fifth to a third off the main job's median, and over half off that of single messages. The last two rows of the first table are within its noise, so
the pacing, the scrub and the hedges stay.

| Also tried | Result |
| --- | --- |
| All three copies direct | With the reader at the tail, p50 was 10.3 to 13.4 ms where it had been 11.2 to 18.2. In two runs of six the reader slipped, read from the disk, and the cluster fell behind. It needs a cache of our own, which would cost every replay and `sendfile` |
| Stores that bypass the processor's cache, for the direct buffer | Slower: 373 µs for a MiB against 313 |
| One journal for each node | Not built again. The model gives it little more than two writers, for a new stored format |

### The choice

The weights of [170](commit-latency.md#170-as-few-writers-as-the-load-needs) already gather a light load. Their ceiling of 64 MB/s protects links, and their test of lateness protects disks of
their own. Brokers that all advertise one host have neither, so there the ceiling is a lane's thread: 380 MB/s, or 146,000 single messages. **Separate machines gain nothing from this, and lose
nothing.** Raising the ceiling for all would make every loaded cluster probe for its knee, which 170 measured as a p99 of 27 to 36 ms in place of 21.

- The first version compared the setting `machine`, and did nothing, since a local cluster gives each node its own.
- Publishers shed batches from a broker that is later than the quickest, which here only adds writers. Without that the p50 of 350,000 single messages went from 14.5, 14.2 and 11.6 ms to 11.2, 11.4 and 9.7.
  The main job did not move. A broker that is overloaded is still left.
- The preferred brokers change each hour there, and not each minute. A new writer has to grow its files in the page cache, at 0.1 to 0.4 GB/s on these machines, and trials just after
  such a change had cached writes of 15 ms at the p99. That is reasoned from those trials: the two periods were not compared.

It costs a one-machine cluster some retention, since `retention.bytes` is reached on the few brokers first. A machine with a disk for each node uses fewer of them, until they are overloaded.

### What is left

At 700,000/s the bytes alone keep the disk busy for most of the time, and its speed moves between 0.5 and 3 GB/s with the host and with the size of all files. With 10 GB of files it fell for seconds
at a time far more often than with 5. No layout holds 20 ms through that.

We then took apart every spell in which acknowledgements were over 20 ms, in six runs of 30 s at 600,000/s. The ceilings took turns, and the last column is how long the virtual CPUs waited for the host.

| Ceiling | Ack p50 / p99 ms | Wait, s |
| --- | --- | --- |
| 380 MB/s, so two writers | 7.8 / 42.5, 7.9 / 26.0, 6.2 / 13.5 | 24.6, 10.7, 0.3 |
| 250, so three | 9.2 / 24.5, 8.7 / 22.4, 7.1 / 19.9 | 13.5, 4.4, 0.5 |

Nearly every large spell had a sync of the root's log of 7 to 32 ms in it, where one usually takes 1 to 2. Few had a collection. Spilling to idle brokers and hedges followed in many, but switching off either or both every 1.5 s
changed nothing that we could see. Three writers may have the steadier tail and two have the lower median. Three runs cannot tell, so the ceiling stays.

## 295. The figures with few writers on one machine

The commands are in [the manual](../docs/performance.md), and the figures that these replace are in [270](main-job.md#270-figures-of-the-second-release-and-of-the-first).
Each cell is ack p50/p99, delivery p99 (ms), and the cores of servers and client. Columns are the three rounds. No run had a violation.
"Old" is 2a076a4. "Wait" is how long the virtual CPUs waited for the host, in seconds. Retention is 1 GiB on five nodes, where 270 had 2 GiB.

We tried 600,000/s first, and it missed. The new version had fewer syncs (5,400 to 6,900 a second against 9,000 to 9,900 on a quiet host) and a lower median, but a longer tail. That was not traced.

```text
Main job at 1f84d6dd, 600,000/s for 60 s. Wait: old 189, 1, 4; new 3, 2, 1.
old  12.4/164.4 183.3 7.4 2.4   8.4/20.02 20.7 6.8 2.0   9.3/20.3 20.9 6.8 2.1   (p99.9 314, 36, 28)
new  6.2/20.03 20.8 5.7 1.9     7.2/28.2 29.2 5.6 1.9    7.8/50.0 56.2 5.6 1.9   (p99.9 48, 53, 144)

Five nodes at 73fc5d2f, 4 s. BookKeeper (BK) was primed at 300,000/s. Wait: old and BK together 233, 11, 7; new 16, 8, 6.
new 500k, 60 s     5.9/15.2 15.4 5.4 1.7      6.3/18.9 19.4 5.4 1.7      6.7/17.4 17.7 5.4 1.8
new 6400           2.7/35.7 36.1 0.7 0.2      3.1/82.1 82.4 0.8 0.2      2.8/97.6 98.0 0.8 0.2
new 400k           5.5/11.1 11.4 4.6 1.6      6.4/23.0 24.5 4.9 1.8      6.6/18.0 18.4 4.8 1.7
new 500k           5.8/15.4 15.6 5.1 1.8      7.2/14.2 14.1 5.2 1.8      7.5/15.1 14.5 5.2 1.8
new 700k           9.9/32.5 33.4 5.9 2.0      14.0/30.4 31.6 6.1 2.1     18.0/38.5 39.8 5.8 2.2
new peak           997,504                    853,968                    834,016
new dispatch 250k  5.0/14.6 16.5 4.7 4.4      7.8/95.3 106.7 5.5 5.3     6.8/63.9 63.9 5.2 4.9
new dispatch 400k  6.3/36.4 38.5 6.1 5.5      9.9/72.6 82.8 6.7 6.0      9.9/84.4 93.5 6.5 5.9
new dispatch 550k  12.8/174.6 194.2 7.3 7.0   19.1/156.7 182.5 7.7 7.2   18.6/169.7 174.6 7.5 7.5
old 6400           3.9/18.2 18.7 1.0 0.1      2.5/10.5 10.5 0.7 0.1      2.8/321.3 321.8 0.8 0.1
old 400k           10.4/22.0 22.5 7.2 1.9     6.1/13.3 13.6 7.2 1.6      6.4/13.9 14.3 7.1 1.6
old 500k           12.4/37.3 38.1 7.5 2.2     9.6/28.6 29.3 6.6 1.8      7.4/14.6 15.3 7.1 1.8
old 700k           20.2/46.5 51.8 7.4 2.6     12.3/32.3 34.1 6.8 2.2     13.4/32.6 33.9 6.7 2.2
old peak           865,040                    930,704                    839,152
old dispatch 250k  13.8/45.3 47.3 8.9 6.8     6.7/40.4 43.3 8.6 7.7      6.6/20.5 22.4 8.9 7.6
old dispatch 400k  32.7/153.1 153.6 8.4 7.5   8.7/41.7 47.3 8.7 8.9      8.6/43.3 48.4 8.8 8.9
old dispatch 550k  54.4/285.2 337.7 8.5 8.4   30.5/165.1 181.0 8.7 9.5   14.0/153.3 174.1 9.3 10.2
BK 6400            2.3/8.4 12.8 0.6 0.3       1.5/5.3 8.4 0.4 0.2        1.8/5.3 8.6 0.4 0.2
BK 400k            3.6/21.5 28.2 7.4 3.4      2.8/16.2 26.6 5.7 3.2      3.0/18.9 30.5 5.7 3.2
BK 500k            4.5/21.6 27.1 7.0 3.9      3.1/23.0 31.0 6.5 3.5      6.0/28.1 33.8 6.6 3.5
BK peak            652,732                    747,161                    633,070
BK dispatch 250k   3.4/13.2 17.4 6.3 5.9      2.0/10.5 17.2 7.2 6.4      2.6/11.0 17.4 7.1 6.6
BK dispatch 400k   4.2/39.7 45.5 6.6 6.2      3.0/21.7 24.8 6.9 6.6      4.0/34.8 40.2 6.4 6.2

Twelve nodes at 90137a3b, 4 s, 512 MiB of retention, new only. Wait: 57, 4, 7.
single 5000    3.7/15.8 16.0 3.1 1.0       3.0/7.9 8.0 2.3 0.7      3.0/6.1 6.3 2.2 0.8    (25,000 wake-ups and 3,300 syncs a second)
single 100k    5.2/25.7 27.1 7.0 3.9       4.5/18.4 19.1 7.0 3.9    4.4/18.9 20.2 7.3 3.9
single 200k    7.5/28.8 28.3 7.7 4.9       6.7/17.5 18.5 7.4 4.8    6.3/19.9 19.5 7.4 4.8
single 300k    10.0/55.7 57.6 8.9 5.7      7.8/33.8 36.4 7.8 5.4    10.7/33.6 44.5 8.2 5.4
single 400k    24.0/126.1 142.1 10.2 6.5   12.7/41.8 44.0 9.1 6.2   13.8/62.2 63.9 8.9 6.3
dispatch 100k  4.5/19.7 21.5 4.3 3.3       4.0/45.4 47.2 4.4 3.4    4.2/51.4 53.1 4.7 3.5
dispatch 250k  8.3/38.8 39.7 7.2 4.6       5.5/29.6 31.2 5.8 4.2    6.9/36.4 38.2 7.3 4.5
futures 100k   3.6/35.9 36.2 4.1 3.9       3.7/64.0 61.6 4.0 4.1    3.7/11.8 12.1 3.9 3.7
```

`single` at 100,000/s took 7 server cores just after its priming, and 4 about 40 s later, with futures. So twelve nodes may not have settled in 20 s. That was not checked.

## What the fixes of 0.3 cost

**How it showed.** At 500,000 messages a second the ack p99 was 38 to 119 ms on two hosts, where 0.2 had 13 to 23. A third host showed none of it. The medians and the cores hardly changed.

**Cause.** Not traced. In runs of 30 s on one host, 2568c82a gave 14 to 18 ms, 8c08ced1 gave 16, 56 and 46, and ed7cd96d gave 26 to 62. Between the first two lies 54c7348b, which keeps
fewer files for reuse. Lifting that limit changed nothing, but that ran on the third host, so it proves nothing.

Before the [second sync](bugs/storage/last-block-rewritten.md), the p99 of 0.3 was 38, 57, 56 on one host (0.2: 13, 16, 17), 18, 17, 14 on another (0.2 not run), and 43, 108, 119 on a third (0.2: 14, 18, 23).

## Release 0.4 beside 0.3, BookKeeper and the disk

0.4 is 581e9bb5, before 9891da64 (four commits in flight), ddd32895 (the choice of brokers) and 3e35ea59 (smaller chunks). 0.3 is d17d22c1. [performance.md](runs-of-0.4.md#release-04-against-03) has the command. No run had a violation.
Each run shows ack p50/p99, delivery p99, server cores, client cores, and thousands acknowledged a second.
Seconds that the vCPUs waited for the host: 0.3 and BookKeeper (BK) together 407, 239, 4; 0.4 and the disk together 109, 187, 2.

```
0.4 6400           3.0/20.8 21.5 1.0 0.1 6.4      3.4/9.1 9.5 1.2 0.1 6.4        2.6/9.9 11.6 0.9 0.1 6.4
0.4 500k           8.0/26.0 27.0 6.3 2.2 500      14.8/54.4 57.7 6.3 2.4 502     6.4/19.4 19.9 5.7 2.1 500
0.4 700k           16.3/48.7 53.4 6.4 2.5 703     163/2640 2646 8.0 3.8 607      51.7/172 184 7.3 2.9 700
0.4 850k           249/3656 3670 6.6 2.8 692      138/3246 3254 6.7 2.8 780      108/272 277 7.1 2.6 839
0.4 peak           119/197 203 6.7 2.8 816        120/214 219 6.5 2.6 789        114/182 190 6.5 2.6 854
0.4 dispatch 250k  18.6/67.8 75.0 6.2 5.5 250     21.5/80.1 85.1 6.3 5.5 250     5.9/24.5 26.2 6.6 5.4 250
0.4 dispatch 500k  98.7/470 468 8.1 8.0 503       81.3/244 271 8.2 7.1 501       10.5/115 118 8.0 7.3 502
0.3 6400           3.7/9.3 9.8 1.1 0.1 6.4        3.8/11.5 11.7 1.2 0.1 6.4      3.6/14.1 15.3 1.4 0.1 6.4
0.3 500k           46.2/166 177 7.8 2.2 498       17.3/86.8 91.9 7.3 1.9 500     13.9/104 110 6.8 1.9 500
0.3 700k           120/562 570 8.8 2.7 726        130/2269 2277 8.3 2.5 630      37.6/208 224 6.8 2.5 701
0.3 850k           220/3973 3985 7.7 2.9 665      235/4637 4645 7.2 2.7 664      91.1/537 543 7.5 2.7 850
0.3 peak           134/564 580 6.8 2.5 579        111/607 630 6.7 2.5 659        97.9/468 475 6.6 2.5 783
0.3 dispatch 250k  22.0/113 139 5.8 4.7 251       18.2/106 108 6.1 4.8 252       10.1/67.1 69.6 5.4 4.6 250
0.3 dispatch 500k  2212/5644 5657 8.4 6.3 239     44.6/184 190 8.1 6.9 506       40.5/244 256 8.2 7.4 496
BK 6400            2.1/5.7 8.1 0.4 0.2 6.4        1.3/4.0 8.1 0.3 0.2 6.4        1.3/4.7 6.2 0.3 0.2 6.4
BK 500k            2.7/10.2 19.7 6.4 3.5 500      5.8/17.4 21.8 6.2 3.5 500      3.8/11.2 17.5 6.1 3.5 500
BK 700k            117/263 272 7.7 3.5 660        421/743 750 5.7 3.2 613        153/270 277 6.0 3.1 666
BK 850k            762/2122 2128 6.9 3.8 684      983/3557 3568 5.5 3.4 586      775/2159 2163 5.9 3.5 670
BK peak            140/167 177 6.7 3.8 687        170/197 209 5.2 3.1 568        143/168 189 5.7 3.4 674
```

The bare disk, with five writers that each keep two synced direct writes of 1 MiB in flight for 2 s, took 3,710, 3,928 and 3,752 MB/s. Paced to 2.5 GB/s, a write's p99 was 13.9, 4.7 and 5.1 ms.
At 700,000/s the quiet run of 0.4 was slower than its first, starved one. That was not traced.

### Figures that these replaced

The column "0.4" here is an early build, which still had the second sync and a file for each segment.

With Kafka's listeners on, at `1970189a`. Each run had two steps at 500,000/s:

```sh
bench/point --retention 1GiB --set kafka.partitions=16 --set kafka.port=7700 --prime 11 --prime-rate 400000 --warmup 1 --seconds 5 \
  --rates 500000,500000,6400,0 --then='--kafka 127.0.0.1:7700 --topics 1 --first-topic 5 --kafka-partitions 16 --kafka-producers 4
  --prime 5 --prime-rate 30000 --seconds 3 --rates 6400'
```

| Load | Figure | 0.4 | 0.3 |
| --- | --- | --- | --- |
| 500,000/s | Ack p50, ms | 13.0, 9.8; 10.1, 9.1; 11.9, 10.7 | 12.8, 10.9; 10.9, 11.6; 11.0, 9.0 |
| | Ack p99 | 76, 119; 35, 28; 40, 41 | 23, 125; 25, 27; 27, 18 |
| | Server cores | 6.7, 6.4; 6.5, 6.0; 6.4, 6.0 | 7.4, 6.5; 7.1, 6.4; 7.0, 6.2 |
| 6,400/s | Ack p50 | 2.8, 2.6, 2.6 | 2.6, 2.9, 2.4 |
| | Ack p99 | 40, 6.3, 6.0 | 20, 6.8, 7.2 |
| Peak | Thousand/s | 787, 864, 871 | 801, 747, 724 |
| Kafka's producer, 6,400/s | Ack p50 | 5.7, 5.6, 5.7 | 5.3, 4.7, 4.9 |
| | Delivery p50 | 8.7, 8.5, 8.4 | 8.1, 7.0, 7.3 |

**The tail at 500,000/s is longer than in 0.3**, because [freed files are deleted and then grown again](freed-files.md). That page also has runs without Kafka's listeners, where the cores were equal.
A Kafka producer waits about 0.8 ms longer, since its answer needs [the offset from an indexer](../docs/internals/topic-index.md). That is one more request, but several times a bare round trip on this machine, which takes 0.15 ms.
Earlier builds had worse runs on other hosts: [a p99 of 199 to 782 ms](topic-index.md#the-main-job-and-what-trims-cost) against 68 to 196, and [a light load's median 0.2 to 3 ms higher, with a lower peak](credit.md).

The targets of release 0.2 stood as follows.

| Target | Result |
| --- | --- |
| Main job: 700,000/s, or 85% of the peak | Missed: 500,000/s, which is 59% of the median peak |
| The peak does not fall | Met, within the spread of the runs |
| `dispatch`: three times the 250,000/s of 0.1 on five nodes | Missed: 250,000/s held in one run of three |
| `dispatch`: three times the 82,500/s of 0.1 on twelve nodes | Missed: the p99 at 250,000/s is 30 to 39 ms |
| 400,000 single messages a second on twelve nodes | Missed: 200,000/s held in two runs of three. 400,000/s is carried, but outside the bound |
| Two server cores at 5,000 single messages a second | Missed: 2.2 to 3.1 |
| Ack p50 at light load no higher than BookKeeper's | Missed |
| Twice BookKeeper's rate | Missed: 500,000 against about 400,000/s on the main job, and behind it on `dispatch` |

## The light load and the peak of 0.4

0.4 is a89afd95, 0.3 is d17d22c1, and "first" is 8f1126a. They took turns with BookKeeper (BK) and the disk on one 32-vCPU machine, with JDK 25. No run had a violation.

```sh
bench/point --retention 1GiB --prime 15 --prime-rate 100000 --warmup 1 --seconds 5 --rates 6400,0,6400
bench/point --systems bookkeeper --retention 1GiB --prime 10 --prime-rate 400000 --warmup 1 --seconds 5 --rates 6400,500000,0
```

The first version ran with its own generator: `weft cluster up --set retention.bytes=1GiB`, then `weft bench --seconds 5` at 500,000/s, 6,400/s and the peak, after warm-ups of 10, 3 and 4 s.
Seconds that the vCPUs waited for the host: 0.4 had 3.2, 1.6 and 0.6 in about 49 s, and all the others together 37.4, 5.8 and 5.8 in about 143 s.
Each run shows ack p50/p99, delivery p99, server cores, client cores, and thousands acknowledged a second.

```
0.4 6400        2.9/7.6 8.7 1.2 0.1 6.4      3.2/11.0 12.3 1.6 0.1 6.4    2.7/8.8 8.5 1.1 0.1 6.4
0.4 peak        107/249 259 9.3 3.6 845      111/252 265 9.0 3.1 823      118/224 244 8.8 3.0 795
0.4 6400 again  2.8/6.7 7.2 0.9 0.1 6.4      2.7/7.5 7.8 0.8 0.1 6.4      2.6/7.8 7.3 0.8 0.1 6.4
0.3 6400        2.9/8.9 9.1 1.0 0.1 6.4      3.2/8.1 8.5 1.1 0.2 6.4      2.7/7.6 7.8 1.0 0.1 6.4
0.3 peak        95/365 374 10.4 2.9 847      108/411 420 9.5 3.1 745      102/449 462 9.1 2.8 774
0.3 6400 again  2.5/21.5 21.6 0.8 0.1 6.4    3.2/8.4 8.7 0.9 0.1 6.4      2.9/8.7 9.1 0.9 0.1 6.4
BK 6400         1.5/5.3 10.4 0.4 0.2 6.4     1.4/5.0 7.0 0.4 0.2 6.4      1.2/4.2 7.6 0.3 0.1 6.4
BK 500k         3.4/10.2 15.0 6.3 3.6 500    3.4/11.9 16.5 6.5 3.5 500    3.8/10.1 14.4 6.1 3.6 500
BK peak         122/147 166 7.8 3.9 789      132/157 261 6.2 3.5 724      145/165 177 5.7 3.4 663
first 500k      16.9/37.6 50.6 8.1 2.0 502   17.7/35.0 62.9 7.8 2.0 500   16.9/47.8 52.4 7.7 2.0 500
first 6400      3.5/6.9 8.4 0.9 0.3 6.4      3.0/7.3 8.3 0.8 0.2 6.4      3.5/8.2 9.3 0.9 0.2 6.4
first peak      129/191 219 6.1 2.6 748      123/179 192 5.6 2.5 798      123/181 202 5.6 2.4 784
```

The bare disk, with five writers that each keep two synced direct writes of 1 MiB in flight for 3 s, took 3,934, 3,908 and 3,837 MB/s.

**The peak shows no clear gain over 0.3**, where 98ac7f9b had gained a fifth. This peak followed priming at only 100,000/s, and both releases took about nine cores for it, against six or seven after 700,000/s.
So the compilers may still have been at work. That was not checked, and a loss since 98ac7f9b is not ruled out. BookKeeper and the first version had heavier loads before their peaks.

Steps of 500,000/s for 60 s, 700,000/s and `dispatch` were to follow on both releases. A mistyped flag stopped them, and they were not run again.

## Release 0.2, and early builds of 0.4

"This version" is release 0.2. The parts on groups in 0.4 and on overload measure early builds of 0.4.

All figures are from 32-vCPU AMD EPYC virtual machines that run the nodes and the load together: JDK 25, one disk, f = 2 and default settings but for retention.
On five nodes both versions keep only 1 GiB for each broker, since with 10 GB of files these disks fall to a fraction of their speed for seconds at a time.
The figures are from `1f84d6dd` to `90137a3b` ([every run](main-job.md#295-the-figures-with-few-writers-on-one-machine)). Unless a section says otherwise, systems took turns, three times each, on fresh clusters. No run had a violation.
Hosts are shared and drift, so **compare only within a table**. A star marks a run whose host was short of processors.

Release 0.2 kept one machine's load on few writers, which saved syncs and cores. [scale.md](../docs/scale.md) has figures of separate machines.
[benchmark.md](../docs/benchmark.md) defines the terms. Add `--weft ../old/bin/weft` to a command to measure release 0.1 (`2a076a4`).

### The main job

Five nodes, 1,000 publishers, batches of 64 incompressible 1 KiB messages, and one reader that checks every byte. The two rates ran on different hosts.

```sh
bench/point --retention 1GiB --prime 15 --rates 500000 --seconds 60
```

| Messages/s, for 60 s | Version | Ack p50 ms | Ack p99 | Delivery p99 | Server cores |
| --- | --- | --- | --- | --- | --- |
| **500,000** | This | 5.9, 6.3, 6.7 | **15.2, 18.9, 17.4** | 15.4, 19.4, 17.7 | 5.4 |
| 600,000 | This | 6.2, 7.2, 7.8 | 20.03, 28, 50 | 21, 29, 56 | 5.6 to 5.7 |
| 600,000 | 0.1 | 12.4\*, 8.4, 9.3 | 164\*, 20.02, 20.3 | 183\*, 21, 21 | 6.8 to 7.4 |

At 600,000/s this version has the lower median and takes a sixth fewer cores, but **its tail is worse than that of 0.1** on a quiet host.
Release 0.1 was not run for 60 s at 500,000/s, and it nearly held 600,000/s twice. So these runs do not show that the rate within the bound has risen.

### Beside 0.1 and BookKeeper

Five nodes. Each cell is the range of the ack p50, then each run's p99, in ms over 4 s. BookKeeper has one writer, and its second write goes to tmpfs.
It was primed for 7 s, 0.1 for 13 s, and this version by the run of 60 s above.

```sh
bench/point --systems weft,bookkeeper --retention 1GiB --prime 13 --prime-rate 500000 --warmup 1 --seconds 4 \
  --rates 6400,400000,500000,700000,0 --then='--workload dispatch --prime 3 --prime-rate 250000 --rates 250000,400000,550000'
```

| Workload | Messages/s | This version | 0.1 | BookKeeper |
| --- | --- | --- | --- | --- |
| `main` | 6,400 | 2.7-3.1 / 36, 82, 98 | 2.5-3.9 / 18\*, 11, 321 | 1.5-2.3 / 8.4\*, 5.3, 5.3 |
| | 400,000 | 5.5-6.6 / 11, 23, 18 | 6.1-10 / 22\*, 13, 14 | 2.8-3.6 / 22\*, 16, 19 |
| | 500,000 | 5.8-7.5 / 15, 14, 15 | 7.4-12 / 37\*, 29, 15 | 3.1-6.0 / 22\*, 23, 28 |
| | 700,000 | 9.9-18 / 33, 30, 39 | 12-20 / 47\*, 32, 33 | Not run |
| | Peak, thousand/s | 998, 854, 834 | 865\*, 931, 839 | 653\*, 747, 633 |
| | Server cores at 500,000 | 5.1 to 5.2 | 6.6 to 7.5 | 6.5 to 7.0 |
| `dispatch` | 250,000 | 5.0-7.8 / 15, 95, 64 | 6.6-14 / 45\*, 40, 21 | 2.0-3.4 / 13\*, 11, 11 |
| | 400,000 | 6.3-9.9 / 36, 73, 84 | 8.6-33 / 153\*, 42, 43 | 3.0-4.2 / 40\*, 22, 35 |
| | 550,000 | 13-19 / 175, 157, 170 | 14-54 / 285\*, 165, 153 | Not run |
| | Cores at 250,000, servers + client | 4.7-5.5 + 4.4-5.3 | 8.6-8.9 + 6.8-7.7 | 6.3-7.2 + 5.9-6.6 |

This version takes fewer cores than 0.1 at these rates, and has about the same peak. On `dispatch` its tail was worse in two runs of three.
BookKeeper answers about twice as fast, and has a lower peak. Both versions ran 6,400/s just after a heavy load, and the cause of their long tail there was not traced.

### Single messages on twelve nodes

40,000 publishers and one reader, over 4 s, with 512 MiB of retention. **Release 0.1 did not take turns here.** On earlier hosts it held about 100,000/s of `single`, and took about 7 cores at 5,000/s.

```sh
bench/point --nodes 12 --retention 512MiB --workload single --warmup 1 --seconds 4 --prime 15 --rates 5000 \
  --then='--prime 20 --prime-rate 200000 --rates 100000,200000,300000,400000' \
  --then='--workload dispatch --prime 4 --prime-rate 100000 --rates 100000,250000' --then='--api futures --prime 3 --rates 100000'
```

| Workload | Messages/s | Ack p50 ms | Ack p99 | Server cores | Client cores, with the checker |
| --- | --- | --- | --- | --- | --- |
| `single` | 5,000 | 3.0 to 3.7 | 16\*, 7.9, 6.1 | 3.1\*, 2.3, 2.2 | 0.7 to 1.0 |
| | 100,000 | 4.4 to 5.2 | 26\*, 18, 19 | 7.0 to 7.3 | 3.9 |
| | 200,000 | 6.3 to 7.5 | 29\*, 18, 19.9 | 7.4 to 7.7 | 4.8 to 4.9 |
| | 300,000 | 7.8 to 11 | 56\*, 34, 34 | 7.8 to 8.9 | 5.4 to 5.7 |
| | 400,000 | 13 to 24 | 126\*, 42, 62 | 8.9 to 10.2 | 6.2 to 6.5 |
| `dispatch` | 100,000 | 4.0 to 4.5 | 19.7\*, 45, 51 | 4.3 to 4.7 | 3.3 to 3.5 |
| | 250,000 | 5.5 to 8.3 | 39\*, 30, 36 | 5.8 to 7.3 | 4.2 to 4.6 |
| `single`, with futures | 100,000 | 3.6 to 3.7 | 36\*, 64, 12 | 3.9 to 4.1 | 3.7 to 4.1 |

The rows ran in this order, and the last had a cluster that had been loaded for longer. So its lower server cores say nothing about futures.

### Filtered reads

These are one or two windows of 3 s at `226befe2`, **not three runs in turn**. Single messages ran on twelve nodes, and batches on five.
The [journal](filtered-reads.md#361-three-hundred-clients-of-single-messages) has the other cases.

```sh
bench/point --nodes 12 --workload groups --reader-clients 300 --rates 200000 --prime 28 --prime-rate 80000 --seconds 3
```

| Readers | Messages/s | Ack p99 ms | Delivery p99 | Within 20 ms |
| --- | --- | --- | --- | --- |
| 300 topic groups in one client | 200,000 single | 16, 15 | 18, 17 | Yes |
| The same in 300 clients | 200,000 single | 104, 61 | 108, 61 | No. Earlier windows, at lower rates, had 232 and 618 |
| The same, release 0.1, three runs | 20,000 single | 64, 25, 28 | 153, 60, 58 | No |
| 300 key-sharing groups in 300 clients | 30,000 single | 2,074, 288 | 2,511, 302 | No |
| 300 topic groups in 300 clients | 300,000 in batches of 64 | 16 | 16 | Yes. At 500,000/s it was 65 |

#### Groups in 0.4

Five nodes, and **one window of 3 s** each, from a build before the release. The [journal](ways-to-read.md) has the builds and the other cases.

```sh
bench/groups 'groups 100000:14,100000,200000,400000 --warmup 4 --seconds 3' 'shared 50000:12,50000,200000 --warmup 6 --seconds 3'
```

| Groups | Messages/s | Ack / delivery p99, ms |
| --- | --- | --- |
| By topic | 100,000 | 12 / 17 |
| | 200,000 | 17 / 23 |
| | 400,000 | Timed out |
| Sharing keys, with a group's members in one client | 50,000 | 25 / 35 |
| | 200,000 | Fell behind |

### When a node fails

The longest that a publisher waited, on six nodes at `65e61bea`. **This rate overloads the disk**: with no fault the longest waits were 939, 1,195 and 555 ms.
So the table shows the backlog more than the failover. Readers, which show how long the order stood still, waited under 500 ms.

```sh
bench/failover --retention 2GiB --rate 700000 --trials 1 --repairs 0 --seconds 2 --targets broker,root
```

| Node | Killed, ms | Paused, ms | Aim |
| --- | --- | --- | --- |
| Only a broker | 1,121, 1,752, 745 | 259, 133, 928 | 100: missed |
| The root's leader | 349, 1,103, 1,227 | 1,347, 2,012, 1,300 | 250: missed |

At 40,000/s on tmpfs, a paused leader cost about 430 ms the first time and 155 ms the third ([why](flow-control.md#321-throttling-only-queues)).

### Overload on thin links

This section measures release 0.4, with [`bench/overload`](../docs/benchmark.md#overload-on-thin-links) at its defaults: three nodes, f = 1, links of 200, 300 and 400 Mbit/s, data on tmpfs and JDK 17.
Each figure is one run with Weft's client, on an idle machine. Nothing was lost or unknown. The target is 90% of the peak. [The journal](credit.md#figures-of-earlier-builds) has release 0.3 and Kafka's client.

| Scenario | Part of the peak | Least share |
| --- | --- | --- |
| At 150%: `uneven` | 93%, 95%, 91% | 100% |
| `overload` | 95% | 78% |
| `large` | 91% | 83% |
| The drain at 75%: `bursts`, `all-nodes`, `clients`, `cold-start` | 95%, 93%, 98%, 92% | |
| `leader`, `node` | **Just under 90%, and 87%** | |
