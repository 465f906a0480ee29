# A reader that resumed passed over a hidden tombstone, if added partitions had moved its key

**Fixed.** Found by an independent test of [the fix for hidden tombstones](floor-hides-tombstone-in-other-partition.md).

**How it showed.** Keys were written, a partition was added, and `DeleteRecords` hid their tombstones there. A read in two pages, or a group that restarted, kept the keys.

**Cause.** Only the reader's memory had the moved keys whose values it had got.

**Fix.** They set one of 32 marks by their hash, which commits and bookmarks keep.

**Cost.** Up to 32 more marks. Keys that share one [can show a hidden tombstone](model-hidden-tombstone-shown.md).

**Since replaced.** Now [a key has one history](../one-history.md). The test is `HiddenTombstonesTest.aKeyThatAddedPartitionsHaveMovedStaysDeletedInTheLog`.
