# A file for each segment, or one journal for each disk

## The problem

With five nodes on one disk, 15 segment files and the root's logs sync all the time. A trace of one second at 300k/s showed
3,900 writes of payloads, 1,100 of 4 KiB, 3,100 of inode blocks and 2,200 flushes. On this ext4, which has no journal of its
own, `fdatasync` also writes the inode whose time stamp has changed. So a sync is three trips through one queue, each behind
every other stream's requests. The wait for an acknowledgement came to five or six times the mean sync in every run.

## Both designs

The [journal](alternatives/one-journal.patch) gives each node one ring of files, written with direct I/O and synced once for
all its segments, and serves readers from 256 MiB of retained buffers. It keeps no index on the disk and cannot recover, so
it shows the most that a journal could gain.

Five nodes, 400k/s for 8 s after 11 s from a cold start, with ZGC, within eight minutes on an idle machine whose host was
slow. The waits are means. Every run is listed. The first scrape of the metrics fell into the warm-up and disturbed it.

| Layout | Appends gather up to | Ack p50 / p99 ms | One sync | Wait for store / order | CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| Files | 1 MiB | 12.8 / 28 | 2.4 | 5.2 / 6.4 | 21 |
| Files | 1 MiB | 12.7 / 31 | 2.6 | 5.6 / 6.6 | 19 |
| Files | 128 KiB | 10.7 / 32 | 1.9 | 4.5 / 5.2 | 22 |
| Files | Not at all | 11.1 / 31 | 2.2 | 4.7 / 5.6 | 24 |
| Journal | 1 MiB | 9.3 / 27 | 1.3 | 4.6 / 3.9 | 22 |
| Journal | 1 MiB | 9.2 / 26 | 1.0 | 4.2 / 3.8 | 20 |
| Journal | Not at all | 6.3 / 27 | 1.1 | 2.5 / 3.7 | 26 |

The journal halves a sync, as the [model](23-one-copy-in-memory.md) said, and takes 30% to 40% off p50. It took only 10% to
15% off p99 here, though its best seconds had a p99 of 9 ms.

## The choice

Files stay, and appends now gather only up to 128 KiB. The journal is the faster design on a shared disk, and we gave that up:

- It needs an index from segments to extents, on the disk, with recovery, and a new stored format. A light load makes an
  extent for each message.
- A file could be freed only when all its segments have gone, and one damaged copy could not be replaced alone.
- With a cache of our own, a reader that is seconds behind reads from the disk, which is
  [how overload fed itself](23-one-copy-in-memory.md). A second, buffered journal for first replicas would avoid that and
  lose half of the gain.
- A node with a disk of its own has three to seven streams on it, not 20. That is the journal's row of the model already.

We measured it again at 600k/s, in three turns each on two warm clusters at `8569a0f`. Files gave 10.2 / 41, 11.4 / 27 and
14.1 / 31 ms, and the journal 7.7 / 31, 8.5 / 25 and 8.2 / 38. So it lowers the median and not the p99, which is the bound that
counts, and which [comes from elsewhere](90-where-the-tail-comes-from.md).

## Also tried

| Idea | Result |
| --- | --- |
| One disk thread for each node, so that the root's syncs meet a shorter queue | The wait for the order fell from 9.0 to 7.5 ms, and that for the store rose from 9.9 to 19 |
| Idle-priority spinners on every core, in case waking a halted vCPU was the cost | Ack p50 12.8 ms against 13.8, and p99 34 against 27. A sleeping thread woke within 0.3 ms at p99 anyway |
| `O_DSYNC` in place of `fdatasync`, in the model | No different: this disk has no forced unit access |
