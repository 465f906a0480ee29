# A deleted key came back if partitions were added twice, and a floor hid the tombstone from in between

**Fixed.** Two independent tests found it. It is what [an earlier fix](floor-hides-tombstone-in-other-partition.md) left.

**How it showed.** A topic had 2 partitions, then 3, then 4. Keys were deleted while it had 3, and `DeleteRecords` emptied the third. New readers got some of those keys' values, and no tombstones.

**Cause.** A reader counted a key as moved only if its present partition was not its value's. These keys were back in their first.

**Fix.** It compares the value's partition with each one that the key has had since.

**Since replaced.** Now [a key has one history](../one-history.md). The test is `HiddenTombstonesTest.aKeyThatAddedPartitionsHaveMovedStaysDeletedInTheLog`.

**Cost.** A reader may get a few more hidden tombstones.
