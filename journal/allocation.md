# What do nodes allocate?

## 74. What servers allocate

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

### Measured again, by a command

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

## 105. Slices and epochs are encoded once

**Problem.** At 200,000 messages/s the servers allocated 22 KB for each batch. Every voter and index server decoded each
slice into objects by reflection and encoded it again, and the index kept 16 MiB of those objects for young collections to copy.

**Options.**

- One method handle for each record would have removed the boxing everywhere. Not built: entry 12's objection stands, that a
  failover pays for the first use. It would also have left the copies.
- Records that refer to counted buffers, as entry 74 proposed. Not built: references would cross threads and outlive the
  Raft log's own, and a late release is a wrong answer.
- **Views of the bytes, and a copy at each change of owner.** Copying 31 bytes for a batch costs nothing that we could see.

**Built.** The root reads a proposal where it lies (`Proposal`), and the leader puts it into the entry as it came. Applying
writes the epoch in the form that it has on the wire and in the epoch log, and from there on it is only copied. Windows of
epochs, sealed slices and fetched slices are in pooled buffers. Raft's appends and their answers are written by hand.

No byte changed. The declarations of `Epoch` and `Entry` moved to the tests, where they are still pinned, and `HandwrittenTest`
holds the code to them.

### Measured

`bench/allocation`, on tmpfs, one run each on a 32-vCPU machine of its own, with JDK 25. All five nodes together.

| Load | MB/s at 8569a0f | At 20b62ed | Bytes for each batch | Bytes for each further batch |
| --- | --- | --- | --- | --- |
| 64 of 1 KiB, 200,000/s | 68.6 | 34.1 | 21,961 to 10,915 | |
| The same, 800,000/s | 103.1 | 46.3 | 8,246 to 3,703 | 5,735 to 2,113 |
| One of 100 B, 150,000/s | 251.3 | 106.3 | 1,675 to 709 | 1,419 to 521 |
| The same, 600,000/s | 511.0 | 179.2 | 858 to 299 | 816 to 273 |

The first row is almost all the cost of its 1,850 epochs a second, which fell from 37 to 19 KB each. The last column
charges to the batches whatever exceeds that, so it includes their slices and frames.

At 200,000/s, in 32 s of one run each, the five nodes had 41 young pauses of 4.5 to 11.7 ms before, and 29 of 4.1 to 7.8 ms
after. Ack p50 / p99 went from 2.05 / 5.5 to 1.92 / 3.9 ms, and the servers' CPU from 24.1 to 23.4 s/GB, which is within the noise.

**The target is still missed.** Each voter's Raft log holds an entry as an array, which is 146 of the last row's bytes. The library
keeps entries until a snapshot and another thread writes them, so they were not pooled. Another 46 were a view of each small
frame for its checksum. A broker now copies such a frame to a scratch array, which was not measured again. The rest is a long
tail for each frame, slice and epoch, where the library's own messages are the largest part.

**Wrong guesses.**

- The windows first reused heap blocks of 64 KiB. Under overload an epoch is larger than that, and those blocks were then
  two fifths of all allocation. The pool takes any size, with less code.
- We expected the codec's 26% of the root's CPU to show in the total. The root is a fifth of the servers, and a quicker root
  makes more epochs.

## 122. Looking for leaks after epochs left the heap

Epochs and slices became views of pooled buffers ([105](allocation.md#105-slices-and-epochs-are-encoded-once)), so we ran real clusters with Netty's leak
detector, and a collection every 10 s. No run reported a leak or a use after release.

| Run | Commit | Detector | Result |
| --- | --- | --- | --- |
| `weft-testing/soak --minutes 8 --rate 1000 --seed 5` | `0098191` | `paranoid` | 156 faults, 482,992 messages, 0 violations |
| `audit/run --scenario f1-tls-trim --rate 600 --seconds 150 --seed 21`, upgrading from `8569a0f` | `914b3da` | `paranoid` | Stuck, twice |
| The same | `914b3da` | `simple`, with `samplingInterval=1` | Passed, with 113,506 messages in the log |

`paranoid` takes a stack trace when a buffer is read. That scenario stores nearly every slice by reference, and an index
server that waited for one looked through up to 512 KiB of epochs again after each fetch. In the run that we looked into, its
loop spent 96 s of 103 on the processor, and was taking a trace there when we dumped it. Shards took 22 s or more to load.
The last run tracks every buffer too, without those traces, and no shard took more than 220 ms.

The detector only magnified work that grew with the square of the slices in those 512 KiB. So an index server now looks at most
32 such epochs ahead. The run that had stuck then passed under `paranoid`, with no leak, and no shard took more than 1.1 s.

## 291. The collector's pauses under single messages

**Problem.** With 300,000 single messages a second, the nodes together paused for 1% to 6% of the time, and for up to 110 ms at once. The main job's pauses are 3 to 9 ms, and 0.3% of the time.

An allocation profile at 200,000/s gave 73 MB/s on six nodes. What survives is the root's log: each voter keeps its entries as arrays until a snapshot (22 MB/s), and the snapshots themselves
(9 MB/s). Copying 23 MB took 1.4 ms in one pause that we looked at. We take the long ones to be those that touch new memory, which is slow on these machines, since they come while the heap grows.

Twelve nodes at 350,000/s, JDK 25, 16 s after 22, one run each:

| Nodes' options | Pauses, and their sum in ms | The longest | Ack p50 / p99 ms |
| --- | --- | --- | --- |
| As they are | 32, 631 | 48 | 11.9 / 81 |
| Regions of 2 MiB, at most 16 MiB young, promotion at once, no class unloading | 136, 556 | 11 | 11.8 / 55 |
| ZGC, every 2 s | 11, 11 | 1 | 10.8 / 178 |

**Nothing was changed.** With no pauses at all the p99 was no better, so they are not what sets it. The longest pause with the present options was between 12 and 110 ms in six runs, so the second row proves
little, and on a busy machine it had pauses of 50 ms too. A small young generation would also cost a Kafka listener, which allocates far more. Keeping the root's entries off the heap would remove the cause, and was not built.
