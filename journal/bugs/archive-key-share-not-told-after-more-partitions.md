# Once a kept topic has more partitions, a reader of some keys is not told of its loss

**Fixed.** An independent test of the archive found it. A reader of half the keys passed its share of 90 hidden messages with no `TrimmedException`.

**Cause.** Losses are judged by the index below `Topic.lowestFloor`, and by the files above it. A new partition made that value fall to 0, after the files below it had gone.

**Fix.** A partition counts from the position at which it was added, so the value never falls. That needs no stored change, and so mends existing topics too.

**Test.** `ArchivedCountsTest.aShareOfTheKeysIsToldOfItsLossAfterPartitionsWereAdded`. **Cost.** None.
