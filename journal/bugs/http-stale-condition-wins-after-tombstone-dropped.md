# A stale condition won after its key's tombstone had been dropped

**Fixed.** Found by an independent test of HTTP and conditions.

**How it showed.** A key was deleted, its tombstone was compacted away, and the nodes restarted. A condition from before the deletion brought the key back.

**Cause.** The scans of shards and clients began at the topic's start, so they were taken for readers that need no tombstone.

**Fix.** A scan's [marks](../accepted-losses.md) say that it needs all. It reads the log if that is still there, and otherwise the call is lost as `TRIMMED`.

**Test.** `DroppedTombstonesTest.aConditionFromBeforeADroppedTombstoneNeverWins`.

**Cost.** Once tombstones have gone, a shard loads such a topic's old keys from the log, which takes longer than from its files.
