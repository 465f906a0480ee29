# After an accepted rollback, a Kafka group keeps a forgotten offset and silently skips new records

**Fixed.** An independent test of recoveries found it. A group had committed 50 in a topic that the rollback forgot, and then got 30 of the 80 records of a new topic of that name.

**Cause.** A recovery lowers only offsets above the log's end, since existing topics count on from there. A topic that is created later counts from 0.

**Fix.** The recovery sets such a commit back to the topic's beginning. Letting all later topics count from the rollback's end was rejected: the commit would then be out of range, and no new topic would begin at 0 again.

**Cost.** The plan reads the table of topics. Recoveries that 0.4 has made are not mended. **Test.** `RenumberedOffsetsTest.aCommitInATopicThatARollbackHasForgottenSkipsNothing`.
