# What limits the main job?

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
