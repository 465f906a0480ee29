# Segment files, and how bytes reach them

All runs here are of commit `0a32e5f`, five nodes with f = 2, on a 32-core machine that other work kept at a load average of
65 to 95. So the latencies say little, and only large differences in CPU can be trusted. Each variant ran twice, in turn:

```
bin/weft cluster up --dir DIR --set retention.bytes=512MiB        # 256MiB on disk
bin/weft bench --rate 500000 --readers 0 --warmup 6 --seconds 7   # 150000 on disk
```

CPU is that of the named threads in all nodes, from `/proc`, over five seconds.

## Reusing files

On this machine, overwriting a file was three times as fast as appending on disk, and 25 times on tmpfs, since memory that
is touched for the first time is slow. So a deleted segment's file waits a few seconds for the next segment.

| | Disk loops on tmpfs, cores | Disk loops on disk, cores | Ack p50 on disk, ms | Space on tmpfs, MiB |
| --- | --- | --- | --- | --- |
| Reused files | 0.84, 1.30 | 1.32, 1.25 | 13, 14 | 4,280, 4,224 |
| [A new file each time](alternatives/no-file-reuse.patch) | 2.08, 1.70 | 1.74, 1.73 | 22, 22 | 2,944, 2,957 |

We kept reuse. It costs space, since an open segment takes a whole file from its first byte: two thirds above the
retention limit in these runs, where a segment was a sixteenth of the limit. It also means that a file's size proves
nothing. So a record's checksum covers its place, and the inventory reads through any file that an earlier process left open.

## No folder sync before an acknowledgement

A file named after its segment needs a folder sync before the first acknowledgement. We thought of creating the file when
the segment is registered, but most registered segments are spares that are never written, and each would hold a large
reused file. Instead free files have anonymous, durable names, and a header names the segment. The header goes out with the
first sync. A closed segment is renamed, so a start reads only the few open files' headers.

## In parallel, or along a chain

The [chain](alternatives/chain-copying.patch) has the second replica pass appends on to the third.

| | Broker and store loops on tmpfs, cores | Ack p50 on disk, ms |
| --- | --- | --- |
| In parallel | 1.77 + 1.00, 2.50 + 1.59 | 13, 14 |
| Chain | 1.43 + 1.19, 1.86 + 1.71 | 10, 18 |

The chain moves one send from the broker's loop to a store's. We saw no difference beyond the noise in the total or in
latency. As one copy is local and every broker is also a replica, each node sends the same bytes either way. We kept
parallel copying: it has one hop less, and the writer can tell which replica is slow. It was not measured on separate machines.

## Direct I/O and a journal

Those came later: [one copy in memory](23-one-copy-in-memory.md), and [one journal for each disk](24-one-journal-for-each-disk.md).
