# A Kafka consumer never reaches the end of a compacted partition whose last records were dropped

**Fixed.** An independent test of the archive found it. A consumer that polled until its position was the end offset, as Streams does, stood still.

**Cause.** With no survivor ahead, the partition was done before it was read. Only partitions that had been read got the empty batch that passes a gap.

**Fix.** `Fetch` also sends that batch where the index has shown that compaction, and no trim, took all the records ahead.

**Test.** `ArchivedCountsTest.aConsumerWithOnlyDroppedRecordsAheadReachesTheEnd`. **Cost.** None.
