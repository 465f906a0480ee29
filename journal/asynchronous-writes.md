# How does a loop make a write durable without waiting?

## The problem

A commit went from the loop that received it to a disk thread, which wrote, synced and handed back. Or the loop waited for the disk itself, under rules about
when that was safe. A prototype in C took a third off the main job's median by using io_uring. Weft must run on JDK 17, which has no foreign function API, and where io_uring is forbidden.

## The options

[A probe](alternatives/commit-probe.patch) runs five of Weft's loops, each with two commits in flight to a file of its own, from huge pages. The ways take turns every 0.2 s.
The machine was an idle one of 32 vCPUs, with JDK 17 and ext4 without a journal. Cells are the median wait in ms and the whole machine's CPU for a commit in µs, as medians of six runs.

| Way | 5,000 appends of 1 KiB a second | 1.56 GB/s | 2.5 GB/s | Worst run's p99 there | Peak, GB/s |
| --- | --- | --- | --- | --- | --- |
| Thread, write and `fdatasync` | 0.33, 182 | 0.68, 117 | 1.00, 133 | 2.8 | 4.6 |
| Thread, `O_DSYNC` | 0.32, 150 | 0.67, 116 | 0.98, 121 | 6.9 | 4.7 |
| Linux AIO through JNA, with an eventfd | 0.23, 89 | 0.52, 70 | 0.84, 71 | 4.9 | 4.5 |
| **io_uring through JNA** | 0.23, 99 | 0.50, 70 | 0.79, 75 | 7.5 | 4.5 |

So either kernel interface saves 0.1 to 0.2 ms, two context switches and 40% of the CPU. Neither raises the peak or shortens the tail. The call itself takes 20 to 35 µs.
jnr-ffi and Artemis's binding were not tried.

## The choice

io_uring, with threads and `O_DSYNC` wherever it cannot be had. AIO is as quick, and containers allow it. But its submission is known to block on a write that grows a file and on a frozen file system,
and the root's loop must echo beats whatever its disk does. With io_uring, thread dumps showed the store's loops idle while their XFS was frozen. That is no promise for every kernel, so status still asks a silent broker twice.

The root's log uses the same call. Its thread went, and so did the rule that only the first f followers may wait for their disks.

## What it needed

- **A request outlives a process that is killed.** The kernel ends a ring in the background, so a late write could hit a file that the next process has reused. Each block file holds a shared `flock`,
  which lasts as long as any request, and a start waits for those. This is reasoned, and was never seen.
- **An error must reach its own write.** The first version wrote and then called `fdatasync`. With two in flight, one could take the other's error.
- **Netty swallows what a handler of events throws.** So completions run as tasks, in the same turn.

`DirectFile` stays. Evacuation still appends to files that are also read through the page cache, which is what XFS before Linux 6.6 gets wrong.

## Files that grow

Without retention no extent is reused, so every commit lengthened its file. These are MiB/s on a busy machine, from
`fio --name=g --numjobs=3 --size=80m --bs=128k --iodepth=2 --ioengine=io_uring --direct=1 --sync=dsync --rw=write --fallocate=WAY`.

| File system | Growing | Length set first | Allocated first | Overwritten |
| --- | --- | --- | --- | --- |
| ext4 without a journal | 621, 520, 466 | 781, 745, 747 | 845, 718, 722 | 1,230, 1,472, 1,025 |
| ext4 on a loop device | 76, 93, 88 | 109, 278, 118 | 108, 221, 101 | 409, 712, 270 |
| XFS on a loop device | 114, 262, 207 | 143, 283, 311 | 176, 304, 423 | 407, 558, 720 |

So under a heavy load, and with ample room, the pool allocates one extent ahead. Setting only the length would make the count of free space wrong. On an idle machine, in the first seconds of a cluster at 250,000
messages a second, that took the ack p50 from 6.9, 6.6 and 7.1 ms to 5.3, 5.5 and 5.4. The p99 was 52 to 70 ms either way.

## The model

`spec/store.pml` holds over 24 million states, and fails without each of 13 guards. Its first version held too easily: an `else` was never taken, so no write ever failed. Only a guard whose removal found nothing showed that.
Of the mutations for those guards, one survived the tests: a start that does not sync a killed process's last commit. It has its own test now.
