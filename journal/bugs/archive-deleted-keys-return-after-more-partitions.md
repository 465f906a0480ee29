# Deleted keys return after a compacted topic is given more partitions

**Fixed.** An independent test of the archive found it. Of 30 keys that a Kafka producer had deleted, 20 had their old values again for good.

**Cause.** A key counts within its partition. The value stayed in the old partition, while its tombstone expired in the new one.

**Fix.** A tombstone stays while any partition has an older value of its key: see [safe compaction](../safe-compaction.md). Keys that have returned under 0.4 must be deleted again.

**Test.** `CompactionTest.keysThatWereDeletedAfterPartitionsWereAddedStayDeleted`.

**Cost.** Such a value and its tombstone both stay. A cleaning that drops tombstones of several partitions reads the files twice.
