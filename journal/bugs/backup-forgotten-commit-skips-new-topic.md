# After an accepted rollback, a Kafka group keeps a forgotten offset and silently skips new records

**Open.** An independent test of recoveries found it. A group had committed 50 in a topic that the rollback forgot, and then got 30 of the 80 records of a new topic of that name.

**Cause.** A recovery lowers only offsets above the log's end, since existing topics count on from there. A topic that is created later counts from 0.

**Test.** `RenumberedOffsetsTest.aCommitInATopicThatARollbackHasForgottenSkipsNothing`.
