# Slices and epochs are encoded once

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

## Measured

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
