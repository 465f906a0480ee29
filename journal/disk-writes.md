# How should a broker write its copies?

## 20. Segment files, and how bytes reach them

All runs here are of commit `0a32e5f`, five nodes with f = 2, on a 32-core machine that other work kept at a load average of
65 to 95. So the latencies say little, and only large differences in CPU can be trusted. Each variant ran twice, in turn:

```
bin/weft cluster up --dir DIR --set retention.bytes=512MiB        # 256MiB on disk
bin/weft bench --rate 500000 --readers 0 --warmup 6 --seconds 7   # 150000 on disk
```

CPU is that of the named threads in all nodes, from `/proc`, over five seconds.

### Reusing files

On this machine, overwriting a file was three times as fast as appending on disk, and 25 times on tmpfs, since memory that
is touched for the first time is slow. So a deleted segment's file waits a few seconds for the next segment.

| | Disk loops on tmpfs, cores | Disk loops on disk, cores | Ack p50 on disk, ms | Space on tmpfs, MiB |
| --- | --- | --- | --- | --- |
| Reused files | 0.84, 1.30 | 1.32, 1.25 | 13, 14 | 4,280, 4,224 |
| [A new file each time](alternatives/no-file-reuse.patch) | 2.08, 1.70 | 1.74, 1.73 | 22, 22 | 2,944, 2,957 |

We kept reuse. It costs space, since an open segment takes a whole file from its first byte: two thirds above the
retention limit in these runs, where a segment was a sixteenth of the limit. It also means that a file's size proves
nothing. So a record's checksum covers its place, and the inventory reads through any file that an earlier process left open.

### No folder sync before an acknowledgement

A file named after its segment needs a folder sync before the first acknowledgement. We thought of creating the file when
the segment is registered, but most registered segments are spares that are never written, and each would hold a large
reused file. Instead free files have anonymous, durable names, and a header names the segment. The header goes out with the
first sync. A closed segment is renamed, so a start reads only the few open files' headers.

### In parallel, or along a chain

The [chain](alternatives/chain-copying.patch) has the second replica pass appends on to the third.

| | Broker and store loops on tmpfs, cores | Ack p50 on disk, ms |
| --- | --- | --- |
| In parallel | 1.77 + 1.00, 2.50 + 1.59 | 13, 14 |
| Chain | 1.43 + 1.19, 1.86 + 1.71 | 10, 18 |

The chain moves one send from the broker's loop to a store's. We saw no difference beyond the noise in the total or in
latency. As one copy is local and every broker is also a replica, each node sends the same bytes either way. We kept
parallel copying: it has one hop less, and the writer can tell which replica is slow. It was not measured on separate machines.

### Direct I/O and a journal

Those came later: [one copy in memory](disk-writes.md#23-one-copy-in-memory-three-on-the-disk), and [one journal for each disk](disk-writes.md#24-a-file-for-each-segment-or-one-journal-for-each-disk).

## 23. One copy in memory, three on the disk

### The problem

Every replica wrote through the page cache. So each byte took memory three times, on machines where touching memory for
the first time is slow, although readers need it once. And an append that ended inside a block of a reused file made the
kernel read that block first, once the file had left the cache.

### A model of the disk first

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
The last row is [another entry](disk-writes.md#24-a-file-for-each-segment-or-one-journal-for-each-disk).

### Options

- **All direct, with a cache of our own.** It gives up `sendfile`, and a reader 20 s behind would read from the disk.
- **The first replica buffered, the others direct**, and readers ask the first. It needs no cache and no new format. Every
  broker is first for its own segments, so reads stay spread. We built this.

### What went wrong

**The huge pages were not there.** `glibc.malloc.hugetlb=1` covers only blocks that `malloc` maps on their own, and its
threshold for that rises as blocks are freed. A node had 2 MiB of huge pages, and 42 MiB once the threshold was fixed. The
test of huge pages in [05](main-job.md#5-where-the-main-jobs-time-goes) had the same flaw, so it showed nothing.

**Overload fed itself.** `Fetcher` left a replica that answered 15 ms later than another. A reader that had fallen behind
saw the wait for its own requests as just that, and turned to the copies on the disk. Those reads took 215 to 394 MB/s from
the writers. A cold cluster offered 500k/s then never caught up, in three runs of three, while the all-buffered one did
after 11 s. A request's wait now counts only beyond what the reader's own outstanding bytes explain.

**The scrub began to cost.** It had been reading the page cache, which proves nothing about the disk. Now it took 80 MB/s
to check bytes that were seconds old. A busy broker leaves its latest copies for later.

**Staging for the page cache was waste.** The first version copied every append into an aligned buffer. Cached appends are
now one gathered write, and tmpfs gets only those.

### Results

Five nodes, 400k/s for 8 s after 11 s from a cold start, one run each, back to back on an idle machine whose host was slow.

| | Ack p50 / p99 ms | Wait for the store, ms | Disk writes a second | Seconds until the first backlog was gone |
| --- | --- | --- | --- | --- |
| All buffered | 15.7 / 35 | 6.9 | 15,000 | 4 |
| First buffered | 14.3 / 28 | 5.9 | 12,500 | 2 |

That is a small gain, and within the noise of single runs. We kept it for the memory and for the new files.

### What it costs

When a first replica is down, its latest segments are read from the others' disks. The readers of one segment no longer
share three brokers' links, unless the first becomes slow.

## 24. A file for each segment, or one journal for each disk

### The problem

With five nodes on one disk, 15 segment files and the root's logs sync all the time. A trace of one second at 300k/s showed
3,900 writes of payloads, 1,100 of 4 KiB, 3,100 of inode blocks and 2,200 flushes. On this ext4, which has no journal of its
own, `fdatasync` also writes the inode whose time stamp has changed. So a sync is three trips through one queue, each behind
every other stream's requests. The wait for an acknowledgement came to five or six times the mean sync in every run.

### Both designs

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

The journal halves a sync, as the [model](disk-writes.md#23-one-copy-in-memory-three-on-the-disk) said, and takes 30% to 40% off p50. It took only 10% to
15% off p99 here, though its best seconds had a p99 of 9 ms.

### The choice

Files stay, and appends now gather only up to 128 KiB. The journal is the faster design on a shared disk, and we gave that up:

- It needs an index from segments to extents, on the disk, with recovery, and a new stored format. A light load makes an
  extent for each message.
- A file could be freed only when all its segments have gone, and one damaged copy could not be replaced alone.
- With a cache of our own, a reader that is seconds behind reads from the disk, which is
  [how overload fed itself](disk-writes.md#23-one-copy-in-memory-three-on-the-disk). A second, buffered journal for first replicas would avoid that and
  lose half of the gain.
- A node with a disk of its own has three to seven streams on it, not 20. That is the journal's row of the model already.

We measured it again at 600k/s, in three turns each on two warm clusters at `8569a0f`. Files gave 10.2 / 41, 11.4 / 27 and
14.1 / 31 ms, and the journal 7.7 / 31, 8.5 / 25 and 8.2 / 38. So it lowers the median and not the p99, which is the bound that
counts, and which [comes from elsewhere](main-job.md#90-where-the-tail-comes-from-on-disk).

### Also tried

| Idea | Result |
| --- | --- |
| One disk thread for each node, so that the root's syncs meet a shorter queue | The wait for the order fell from 9.0 to 7.5 ms, and that for the store rose from 9.9 to 19 |
| Idle-priority spinners on every core, in case waking a halted vCPU was the cost | Ack p50 12.8 ms against 13.8, and p99 34 against 27. A sleeping thread woke within 0.3 ms at p99 anyway |
| `O_DSYNC` in place of `fdatasync`, in the model | No different: this disk has no forced unit access |

## 200. The write path's roofline

### What an append costs a replica

Counted with `strace -c` on a lane and its disk loops, and with `bench/disk-trace`.

| For one group of appends | The least possible | A file for each segment | [The journal](disk-writes.md#201-a-journal-for-small-appends-and-syncing-on-the-lanes-own-loop) |
| --- | --- | --- | --- |
| Syncs | One for the disk | One for each segment, usually three | One, and a checkpoint twice a second |
| Disk requests in a row | 2: data and flush | 3: data, inode and flush. More while the file grows | 2, and the inode now and then |
| Wake-ups, besides those for the disk | 1 | 3: lane, disk loop, lane | 1 |
| System calls | 5: poll, receive, write, sync, send | About 9 for each segment | About 8 |
| Copies of a byte | 1, from the socket | 2: and into the page cache or the aligned buffer | 3: into both |
| Times that a byte is written | 1 | 1 | 2 |

The inode is written because this ext4 has no journal of its own, so `fdatasync` writes the block that holds a changed time stamp.
The only ways round it are the mount option `lazytime`, and syncing another file, which no documentation promises. We use neither.

### What the disk gives

`fio --rw=write --fdatasync=1 --runtime=2`, on two idle 8-core machines with the same kind of virtual disk as the large one. The
direct writes were from small pages.

| Load | Direct | Buffered |
| --- | --- | --- |
| One stream of 4 KiB, overwriting | 0.14 to 0.16 ms | 0.18 to 0.19 ms |
| The same, growing the file | 0.23 to 0.25 ms | 0.47 to 0.55 ms |
| 15 streams of 64 KiB, overwriting | 0.7 to 0.9 GB/s | 0.8 GB/s |
| 256 KiB | 1.1 to 1.8 GB/s | 1.5 GB/s |
| 1 MiB | 1.3 to 1.4 GB/s | 1.9 to 2.4 GB/s |

So a light load's sync can take 0.15 ms, and took up to 0.5 in a first replica's growing file. A heavy load is bounded by
the bytes: 700,000 messages a second are 2.2 GB/s for a shared disk, which only writes of about 1 MiB reach.
[202](main-job.md#202-the-main-jobs-tail-again) follows that up.

## 201. A journal for small appends, and syncing on the lane's own loop

### The problem

At 5,000 single messages a second, five nodes made 15 streams that each synced about 1 KiB. A trace of the disk
(`bench/disk-trace`) showed 9,900 small writes, about 8,500 blocks of metadata and 5,700 flushes a second. Each append also woke
three threads in a row. [200](disk-writes.md#200-the-write-paths-roofline) has the counts.

[24](disk-writes.md#24-a-file-for-each-segment-or-one-journal-for-each-disk) had turned a journal down because it made the journal the stored format. That needs an
index, frees space only in bulk, and cannot replace one damaged copy.

### The design

The journal is only a write-ahead log, and segment files stay the stored format. So the scrub, repair, retention, backups and
reads are as they were. A lane gives an append to its segment's page cache, where readers find it, and commits all of a turn's
appends with one direct write and one sync of a file that is overwritten in place. Above 24 MiB a second it is not used, so the
peak writes nothing twice. That limit is reasoned, not tuned: twice as much still leaves most of a 125 MB/s disk free.

**Safety.** A confirmed byte is always durable in its copy, or in a journal file that a start replays into that copy.

| Danger | Guard |
| --- | --- |
| The replay cannot find the copy | A segment's first append syncs the file itself, with the header that names the segment |
| A journal file is overwritten too soon | Only after a checkpoint has synced every copy that it has entries for |
| A failed sync forgets its pages, and a retry succeeds | A copy remembers any failure. Its checkpoint then fails, and the journal is kept until the next start |
| A sealed copy is not read through at a start | It is synced before it is renamed, and read back from the medium if a sync has ever failed |
| Old bytes in a journal file, which a publisher may have chosen, pass for an entry | Entries are checksummed with a random key for each use of the file |
| A torn commit, or a power cut in a replay | A segment's bytes never change, so replaying twice is harmless. A torn commit was never confirmed |
| Release 0.1 would ignore the journal | It is not used until the cluster is upgraded |

`spec/journal.pml` holds for these rules, and finds the bug with each of six guards removed. The simulator got two faults: a failed
sync that forgets its pages, as on Linux, and a disk that stalls.

Checkpoints first came every 4 s. A test of hidden damage then found none, since the block that it had damaged was still dirty and
was written again. That showed how long bytes depended on a file which nothing scrubs, so they now come every half second.

### One thread

The lane waits for the commit itself, which saves two of three wake-ups. It then cannot answer a writer's probes, so a sudden
stall looks like a frozen replica. Both are left after 90 ms, and membership, reads and system segments have other loops. But when
a disk that all replicas share stalled, five writers moved seven times for nothing. So a writer must wait when its own copy is as late as
all the others, which `JournalTest` checks. After a commit of over 20 ms the lane goes back to disk loops for 2 s, so a disk that stays slow is judged as before.

### What each part gains

Five nodes, 5,000 single messages a second, JDK 25. One cluster switched between the designs while it ran
([patch](alternatives/switched-write-path.patch)). "Few writers" is an early form of putting a light load on few brokers.

On an idle 32-core machine, two trials of 3 s each. Cells are ack p50 / p99 in ms, and the wake-ups of all nodes in the second trial.

| Design | Five writers | Few writers |
| --- | --- | --- |
| Files, disk loops (as before) | 3.8 / 8.0, 3.7 / 6.0; 109,000/s | 3.3 / 6.1, 3.8 / 6.7; 53,000/s |
| Files, one thread | 7.3 / 19, 4.7 / 7.7; 73,000/s | 3.1 / 5.3, 3.6 / 5.9; 49,000/s |
| Journal, disk loops | 3.8 / 27, 3.5 / 15; 90,000/s | Not run |
| **Journal, one thread** | 3.2 / 7.0, 3.2 / 6.1; 75,000/s | 3.0 / 9.5, 2.8 / 18; 54,000/s |

Such short trials say little about a p99, and three of the journal's were bad. So two busy 8-core machines switched every 900 ms for 110 s,
with about 90,000 messages in each cell. The shards ran beside the root's leader by then.

| Design | Five writers | Few writers |
| --- | --- | --- |
| Files, disk loops | 9.25 / 23.9 | 4.9 / 13.7 |
| Files, one thread | 10.4 / 28.2 | 5.05 / 14.9 |
| Journal, disk loops | 7.85 / 21.1 | 4.6 / 13.5 |
| **Journal, one thread** | 7.5 / 21.6 | 4.55 / 12.4 |

**One thread by itself loses**, since a lane's three syncs then come one after another. The journal by itself takes 6% to 15% off the
median, and both together 7% to 19%. The 40% fewer wake-ups that we expected came to 31% with five writers and to none with few,
because a quicker stage starts more rounds. Metadata writes fell from 8,500 a second to 1,500.

### Power cuts

Five machines of two cores, ext4 with its journal, under a checked load. All five lost power at once six times, five of them at
4,000 messages a second and one with 60,000 offered, and one machine once more. Of 1,880,000 acknowledged messages, a final replay read
all, with no violation. As a control, the journal files were deleted after a seventh cut: five segments then had no whole copy, and the log stopped and said so.

### Not built

**A broker's own copy on the broker's loop.** It would either block the loop that takes publishes, or hand over to a disk loop and
back, which is as many wake-ups as the store's loop costs now. And that copy is synced beside two that have further to go.

**Sharing the sync with the root's log.** The order is asked for only after the payload is synced, so the two syncs of one message
cannot be the same one. Only different messages could share, at the price of tying `root.dir` to the data's disk.

### What it costs

- Up to 16 MiB of disk for each lane, and each byte of a light load is written twice and cached on all its replicas.
- A replay may need new blocks. If a disk both loses power and is filled by another program, its open copies count as missing
  until there is room again. Writing zeros ahead in each file would prevent that, and write a light load three times.
