# The write path's roofline

## What an append costs a replica

Counted with `strace -c` on a lane and its disk loops, and with `bench/disk-trace`.

| For one group of appends | The least possible | A file for each segment | [The journal](201-a-journal-for-small-appends.md) |
| --- | --- | --- | --- |
| Syncs | One for the disk | One for each segment, usually three | One, and a checkpoint twice a second |
| Disk requests in a row | 2: data and flush | 3: data, inode and flush. More while the file grows | 2, and the inode now and then |
| Wake-ups, besides those for the disk | 1 | 3: lane, disk loop, lane | 1 |
| System calls | 5: poll, receive, write, sync, send | About 9 for each segment | About 8 |
| Copies of a byte | 1, from the socket | 2: and into the page cache or the aligned buffer | 3: into both |
| Times that a byte is written | 1 | 1 | 2 |

The inode is written because this ext4 has no journal of its own, so `fdatasync` writes the block that holds a changed time stamp.
The only ways round it are the mount option `lazytime`, and syncing another file, which no documentation promises. We use neither.

## What the disk gives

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
[202](202-the-main-jobs-tail-again.md) follows that up.
