# A journal for small appends, and syncing on the lane's own loop

## The problem

At 5,000 single messages a second, five nodes made 15 streams that each synced about 1 KiB. A trace of the disk
(`bench/disk-trace`) showed 9,900 small writes, 8,500 inode and extent blocks and 5,700 flushes a second. Each append also woke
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
a disk that all replicas share stalled, five writers moved seven times for nothing. So a writer whose own copy is silent, like all
the others, now waits. After a commit of over 20 ms the lane goes back to disk loops for 2 s, so a disk that stays slow is judged as before.

## What each part gains

RESULTS

## Not built

**A broker's own copy on the broker's loop.** It would either block the loop that takes publishes, or hand over to a disk loop and
back, which is as many wake-ups as the store's loop costs now. And that copy is synced beside two that have further to go.

**Sharing the sync with the root's log.** The order is asked for only after the payload is synced, so the two syncs of one message
cannot be the same one. Only different messages could share, at the price of tying `root.dir` to the data's disk.

## What it costs

- Up to 16 MiB of disk for each lane, and each byte of a light load is written twice and cached on all its replicas.
- A replay may need new blocks. If a disk both loses power and is filled by another program, its open copies count as missing
  until a start with room.
