# After a forced trim, Kafka's consumers get nothing from a quiet compacted topic that lost nothing

**Fixed.** An independent test of the archive found it. A consumer got none of 100 records in 25 s, and no error.

**Cause.** The file's last offset differed from the index's. The listener took that for a passing disagreement, and refused each fetch.

The fix and the cost are [those of the two offsets](archive-forced-trim-kafka-group-skips-records.md). **Test.** `RenumberedOffsetsTest.afterAForcedTrimAQuietCompactedTopicIsRead`.
