# A deleted key comes back when `retention.bytes` hides its tombstone in a partition that was added

**Fixed.** It was a lead from [safe compaction](../safe-compaction.md), which the simulator showed.

**How it showed.** A key was written, partitions were added, and the key was deleted in its new partition. That one outgrew its size before the next cleaning. New readers got the old value.

**Cause.** A partition's floor rose beyond messages that compaction had not seen.

**Fix.** For Weft's readers, a partition's floor [reaches only as far as the topic is clean](../one-history.md). In 0.5 `SizeWatch` held the floor itself back, and only in topics with added partitions.

**Test.** `CompactionTest.aPartitionsSizeHidesNoTombstoneBeforeItHasDeletedItsKeyInAnEarlierPartition`.

**Cost.** For Weft's readers, a size can apply as late as the next cleaning. Keys that writers put in two partitions themselves took [another fix](floor-hides-tombstone-in-other-partition.md).
