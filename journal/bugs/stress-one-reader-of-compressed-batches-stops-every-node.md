# One reader of well-compressed batches ran every node out of memory, in turn

**Fixed.** Found by an independent test of small nodes at the documented limits.

**How it showed.** Batches of 10 MB that compress to a few KiB held two topics, and a reader wanted one. Its node ended with `OutOfDirectMemoryError`, and so did each that the reader went on to.

**Cause.** A selection was laid out plain in the outgoing buffer, and compressed in place. The buffer kept its 8 MiB, while credit, quota and memory counted 2 KB. For the same reason nothing ended a pull's turn, so one task selected from hundreds of such batches, and kept them all.

**Fix.**

- A compressed selection is laid out apart, in the array that the compressor needs anyway. The outgoing buffer grows only by what is stored, also in a broker's frames.
- A piece says how many bytes were expanded for it. A selection, and a pull's turn, end at 8 MiB of that, so other work on the loop goes on in between. That also covers a small selection of each large batch, which took no memory but could hold the loop for seconds.

**Test.** In `SelectorTest`, `aPieceHoldsLittleMoreThanItIsChargedFor` and `smallSelectionsOfLargeBatchesAreCoveredAFewAtATime`.

**Cost.** No copy is added. A filtered reader of compressed batches asks its node's head once more for each 8 MiB that is expanded.
