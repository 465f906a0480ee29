# Wake-ups and copies: little was left to remove

All runs are on tmpfs, on 32-vCPU machines of their own, with five nodes and JDK 25.

## Wake-ups

**Problem.** Five nodes use several cores at only 100,000 messages/s. We suspected that standbys, the archiver and idle index
servers hear of each epoch.

**They do not.** Standbys and servers with no reader get epochs with the heartbeat, and the archiver twice a second. Voluntary
context switches at 100,000/s, which is 1,563 batches, at 5b248b5:

| Threads | Wake-ups/s | For what |
| --- | --- | --- |
| Root and its log | 8,800 and 4,600 | Each proposal, and each voter's append, sync and answer |
| Store and its disk threads | 8,300 and 4,600 | Three copies: the append, the write, and the way back |
| Broker | 6,400 | The batch, its three syncs and its answer. Timers are up to 1,300 |
| Shard | 3,100 | The descriptor and the grant |
| Index and fetch | 2,900 and 1,500 | The tail reader's entries and bytes |
| Agent, system store and keeper | 1,100 | Pings, views and files |

That is 27 for each batch, and about nine in ten are on the path of an acknowledgement or of the reader. **None was removed.**
The stages are clocked by load, so the cores buy latency and are given back as the rate rises: 3.3 cores at 100,000/s, 12 at 1 M/s and
15 at 2.2 M/s. The largest part that a design could remove is the hand-over to a thread that may block and back, which is two
fifths of them.

## The peak

A payload byte is moved ten times in the servers: received once, copied into a chunk, sent twice, received twice, written three
times, and sent to the reader by a copy or by `sendfile`. All but the chunk are the kernel's. The client copies it into its batch,
and then only the kernel does.

Each variant was switched every 1.6 s within one loaded cluster, because machines differ by more than the variants. The rate is that of
the loopback device, 4.2 bytes for each byte of payload. Medians of nine rounds, with ranges:

| Variant | GB/s | Server CPU s for each of those GB |
| --- | --- | --- |
| 256 KiB from a socket in a turn, with the chunk's copy | 9.59 (8.85 to 9.96) | 1.63 |
| Without that copy ([patch](alternatives/store-from-the-frame.patch)), as in the next four | 9.64 (8.82 to 10.28) | 1.63 |
| **512 KiB in a turn** | 10.03 (9.08 to 10.57) | 1.58 |
| 1 MiB | 9.44 (8.87 to 10.23) | 1.60 |
| 2 MiB | 9.23 (8.32 to 9.73) | 1.55 |
| Reading the file in place of `sendfile` | 9.05 (8.67 to 9.51) | 1.78 |

**A wrong guess:** a first try of four rounds gave 8% for storing a batch from its own frame, and we wrote it for the product.
The nine rounds showed nothing. We think that an `APPEND` for each batch costs the replicas what the broker saves. The copy stays.
Turns are now 512 KiB, though that gain too lies within the ranges.

These gave nothing either: two slices in flight in place of 16, telling loops of a new view only every 20 ms, eight client
threads (2.15 M/s against 2.32), twice the bytes in flight (1.99), and two lanes (2.25 M/s, at 7.5 s/GB against 6.4). So idle cores are not
the result of a default. With two lanes no thread is full and each byte costs more, which suggests that the virtual CPUs share
cores or memory bandwidth. That was not shown.

## One shard

A profile of `weft bench ordering` is as flat as entry 77 left it: reading ahead 20%, system calls 14%, and no method over 10%. Nothing was changed.
