# After a restore, a Kafka consumer of a compacted topic is told of a truncation although its offset is in the backup

**Fixed.** An independent test of backups found it. A consumer at offset 10 was told that the histories part at 5.

**Cause.** The offset at the fork was taken from the last record that compaction had left below it.

**Fix.** Among dropped records, the fork takes its upper bound: see [counts in merged files](../counts-in-merged-files.md). **Test.** `ArchivedCountsTest.historiesPartAfterRecordsThatCompactionHasDropped`.

**Cost.** A consumer just beyond the fork is not told if compaction has dropped every record between the fork and its offset. It gets the same records as if it had gone back.
