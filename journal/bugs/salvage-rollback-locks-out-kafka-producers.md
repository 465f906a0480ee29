# After a recovery from an old root log, Kafka's producers without idempotence cannot write

**Fixed.** Found by an independent test of recoveries.

**How it showed.** After an accepted rollback of a trimmed log, every request for a partition got `NOT_LEADER_OR_FOLLOWER`, until others had taken the log past its forgotten end.

**Cause.** The partition's name was salvaged from a later checkpoint, with the position of a forgotten write. A batch is refused as late unless its connection has seen the log pass the last write.

**Fix.** No write can lie beyond the log's end, so the listener takes the lower of the two.

**Test.** `KafkaRollbackTest` fails without the fix.

**Cost.** One more question when a partition is opened whose last write is newer than the waiting batch.
