# A deleted key comes back when a size or `DeleteRecords` hides its tombstone, and its value is in another partition

**Open.** It is what [an earlier fix](floor-hides-tombstone-of-moved-key.md) left.

**How it showed.** A writer put a value in one partition, and its tombstone in another. Before the next cleaning that one outgrew `retention.bytes`, or an admin raised its floor, as `DeleteRecords` does. New readers got the old value, also after the cleaning.

**Cause.** Compaction takes a key as one in the whole topic, but each partition has its own floor. A size waits for compaction only after partitions were added, and `DeleteRecords` never waits.

**Why it is not fixed.** Every floor of a compacted topic would have to wait for a cleaning, or compaction would have to read hidden tombstones. Neither has been tried. Kafka keeps such a value too.

**Tests.** `CompactionTest.norOneThatItsWriterPutInAnotherPartitionThanTheValue` and `CompactionTest.aKeyStaysDeletedWhenAnAdminDeletesItsTombstoneInAnotherPartition` are expected to fail.
