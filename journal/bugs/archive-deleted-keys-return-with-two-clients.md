# Keys that Weft's client wrote and kcat deleted come back for Weft's readers

**Fixed.** An independent test of the archive found it. kcat hashes keys in another way, and 21 of 30 deleted keys came back once their tombstones were dropped.

The cause, the fix and the cost are [those of added partitions](archive-deleted-keys-return-after-more-partitions.md).

**Test.** `CompactionTest.aTombstoneStaysForAsLongAsAnotherPartitionHasAnOlderValue`. It also checks that such tombstones cause no further rewrites, and go once the values have.
