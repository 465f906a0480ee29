# A journal for small appends, and syncing on the lane's own loop

## The problem

At 5,000 single messages a second, five nodes made 15 streams that each synced about 1 KiB. A trace of the disk
(`bench/disk-trace`) showed 9,900 small writes, about 8,500 blocks of metadata and 5,700 flushes a second. Each append also woke
three threads in a row. [200](200-the-write-paths-roofline.md) has the counts.

[24](24-one-journal-for-each-disk.md) had turned a journal down because it made the journal the stored format. That needs an
index, frees space only in bulk, and cannot replace one damaged copy.

## The design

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

## One thread

The lane waits for the commit itself, which saves two of three wake-ups. It then cannot answer a writer's probes, so a sudden
stall looks like a frozen replica. Both are left after 90 ms, and membership, reads and system segments have other loops. But when
a disk that all replicas share stalled, five writers moved seven times for nothing. So a writer must wait when its own copy is as late as
all the others, which `JournalTest` checks. After a commit of over 20 ms the lane goes back to disk loops for 2 s, so a disk that stays slow is judged as before.

## What each part gains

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

## Power cuts

Five machines of two cores, ext4 with its journal, under a checked load. All five lost power at once six times, five of them at
4,000 messages a second and one with 60,000 offered, and one machine once more. Of 1,880,000 acknowledged messages, a final replay read
all, with no violation. As a control, the journal files were deleted after a seventh cut: five segments then had no whole copy, and the log stopped and said so.

## Not built

**A broker's own copy on the broker's loop.** It would either block the loop that takes publishes, or hand over to a disk loop and
back, which is as many wake-ups as the store's loop costs now. And that copy is synced beside two that have further to go.

**Sharing the sync with the root's log.** The order is asked for only after the payload is synced, so the two syncs of one message
cannot be the same one. Only different messages could share, at the price of tying `root.dir` to the data's disk.

## What it costs

- Up to 16 MiB of disk for each lane, and each byte of a light load is written twice and cached on all its replicas.
- A replay may need new blocks. If a disk both loses power and is filled by another program, its open copies count as missing
  until there is room again. Writing zeros ahead in each file would prevent that, and write a light load three times.
