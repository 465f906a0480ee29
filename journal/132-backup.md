# Backing up a running cluster

**Problem.** No page covered backup, and the obvious one, `cp -a` of the data folders, restored to a stopped log: the root's copy
referred to bytes that the segments' copies lacked.

| Option | Why not |
| --- | --- |
| Copy files in a documented order, the root first | Segment files are renamed and reused while they are copied. It takes f+1 times the space, and ties backups to the disk layout |
| Read the log, and publish it again to restore | Positions after a trim, times of ordering, and names' counts are not kept |
| Have the root hold deletion during a backup | A slow or dead backup fills the disks |
| The root's snapshot, then the bytes that it refers to, over the network | Chosen. Ordered bytes never change, so it needs no lock, and a later run copies only what is new |

Without a hold, retention can delete a segment first. The backup then takes a later snapshot and copies the difference. With four
segments at once, that did not end within 20 rounds in `BackupTest`'s hardest case: 16 KiB segments, 3 s of retention, and 80 ms to the
cluster. It copies 16 at once.

**A restore must not find the cluster that it came from.** The snapshot names every node's address, and a new leader tells those that
it leads. So the restored log's first entry forgets them, and its voters have none. It starts in the next era, which begins a new
history with no further step.
