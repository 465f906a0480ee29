# One copy in memory, three on the disk

## The problem

Every replica wrote through the page cache. So each byte took memory three times, on machines where touching memory for
the first time is slow, although readers need it once. And an append that ended inside a block of a reused file made the
kernel read that block first, once the file had left the cache.

## A model of the disk first

A short C program stood in for the cluster: S streams that each commit 64 KiB batches in groups, open loop, beside five
that sync 4 KiB as the root's log does. Rates are the main job's, so the disk gets three times as much. Runs took 1.5 to
2 s on an idle 32-vCPU machine. Cells are a batch's wait, p50 / p99 in ms.

| Streams and way of writing | 500k/s | 750k/s | 600k/s into new files |
| --- | --- | --- | --- |
| 15, buffered | 2.7 / 5.4 | 10.8 / 33 | Reached 429k/s |
| 15, direct from ordinary pages | 1.8 / 20 | Reached 467k/s | |
| 15, direct from huge pages | 1.4 / 2.6 | 5.8 / 16 | Reached 570k/s |
| 5, direct from huge pages | 1.0 / 3.5 | 2.3 / 5.7 | 14 / 44 |

The virtual disk takes at most 254 pieces of memory in a request, which is why huge pages matter. The last column is from
a few minutes later, on a busier machine. Repeats under load mostly kept this order of the rows, with waits several times longer.
The last row is [another entry](24-one-journal-for-each-disk.md).

## Options

- **All direct, with a cache of our own.** It gives up `sendfile`, and a reader 20 s behind would read from the disk.
- **The first replica buffered, the others direct**, and readers ask the first. It needs no cache and no new format. Every
  broker is first for its own segments, so reads stay spread. We built this.

## What went wrong

**The huge pages were not there.** `glibc.malloc.hugetlb=1` covers only blocks that `malloc` maps on their own, and its
threshold for that rises as blocks are freed. A node had 2 MiB of huge pages, and 42 MiB once the threshold was fixed. The
test of huge pages in [05](05-main-job-speed.md) had the same flaw, so it showed nothing.

**Overload fed itself.** `Fetcher` left a replica that answered 15 ms later than another. A reader that had fallen behind
saw the wait for its own requests as just that, and turned to the copies on the disk. Those reads took 215 to 394 MB/s from
the writers. A cold cluster offered 500k/s then never caught up, in three runs of three, while the all-buffered one did
after 11 s. A request's wait now counts only beyond what the reader's own outstanding bytes explain.

**The scrub began to cost.** It had been reading the page cache, which proves nothing about the disk. Now it took 80 MB/s
to check bytes that were seconds old. A busy broker leaves its latest copies for later.

**Staging for the page cache was waste.** The first version copied every append into an aligned buffer. Cached appends are
now one gathered write, and tmpfs gets only those.

## Results

Five nodes, 400k/s for 8 s after 11 s from a cold start, one run each, back to back on an idle machine whose host was slow.

| | Ack p50 / p99 ms | Wait for the store, ms | Disk writes a second | Seconds until the first backlog was gone |
| --- | --- | --- | --- | --- |
| All buffered | 15.7 / 35 | 6.9 | 15,000 | 4 |
| First buffered | 14.3 / 28 | 5.9 | 12,500 | 2 |

That is a small gain, and within the noise of single runs. We kept it for the memory and for the new files.

## What it costs

When a first replica is down, its latest segments are read from the others' disks. The readers of one segment no longer
share three brokers' links, unless the first becomes slow.
