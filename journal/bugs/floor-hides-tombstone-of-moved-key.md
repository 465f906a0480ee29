# A deleted key comes back when `retention.bytes` hides its tombstone in a partition that was added

**Fixed.** It was a lead from [safe compaction](../safe-compaction.md), which the simulator showed.

**How it showed.** A key was written, partitions were added, and the key was deleted in its new partition. That one outgrew its size before the next cleaning. New readers got the old value.

**Cause.** A partition's floor rose beyond messages that compaction had not seen.

**Fix.** While a compacted topic shows messages from before its last added partition, `SizeWatch` raises no floor beyond what is clean.

**Test.** `CompactionTest.aPartitionsSizeHidesNoTombstoneBeforeItHasDeletedItsKeyInAnEarlierPartition`.

**Cost.** Such a topic's size applies only at each cleaning. Keys that writers put in two partitions themselves took [another fix](floor-hides-tombstone-in-other-partition.md).
