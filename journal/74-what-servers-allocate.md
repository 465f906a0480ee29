# What servers allocate

**Method.** async-profiler 4.6, `event=alloc,alloc=64k`, on all five nodes for about 4 s of the tiny workload, on tmpfs.

**Found,** at f656ba3 and 200,000 batches/s: one object for each batch. A broker's checksum asked a slice of the receive buffer
for a `ByteBuffer`, and a slice makes a new one each time: 153 MB. Caching a view by the buffer's identity is unsafe, as pooled
buffers are reused, so callers now take one `Records.view` for each frame.

**Now,** closed loop at 210,000 batches/s, the brokers' lanes allocated 5 MB, which is about 6 bytes a batch, all by the frame
or the chunk. The nodes allocated 256 MB in all. None of the 22 largest sites makes an object for a message or a batch.

| Share | What | Made for each |
| --- | --- | --- |
| 55% | Arrays that hold slices, as they are sealed, encoded, decoded and fetched | Slice |
| 3% | `Publishers.compact` | Compaction |
| Most of the rest | Records and boxed fields of proposals, grants and epochs | Slice or epoch |

**What remains.** A slice's array has 31 bytes for each batch, and several copies are made, so bytes still follow batches, at
about 150 for the whole cluster. And slices are many when the cluster keeps up easily: the first profile, with
acknowledgements of 5 ms, had 2.2 GB in all.

## Measured again, by a command

`bench/allocation --scale 0.4`, with the JDK's flight recorder, on an overloaded machine, after entry 77 had removed the
shard's compaction. Bytes for each batch, over all five nodes:

| Load | All | Root | Index | Shard | Broker | Store |
| --- | --- | --- | --- | --- | --- | --- |
| 1 KiB x 64 at 80,000 messages/s | 10,718 | 6,332 | 1,913 | 1,026 | 646 | 625 |
| The same at 320,000 | 4,672 | 2,537 | 797 | 475 | 484 | 302 |
| 100 B x 1 at 60,000 | 1,484 | 866 | 303 | 162 | 106 | 45 |
| The same at 240,000 | 856 | 571 | 183 | 56 | 37 | 7 |

None of the largest sites makes an object for a message or a batch, but **the aim is met only in that letter.** When the cluster keeps up, a
frame, a slice or an epoch holds few batches, and each of those allocates. An inline slice is decoded into a new array about
sixteen times on its way through the voters and the index, which was 502 of the 856 bytes. Removing that needs counted
references to slices through the Raft library and the index's window, which was not attempted.

The script first reported what a higher rate adds for each added batch. That came out negative once, because fewer and larger
slices are stored and not inline, so it now gives both rates as they are.
