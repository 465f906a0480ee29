# A standalone Kafka consumer's late commit brings its deleted group back

**Fixed.** Found by an independent test of late requests. Release 0.4 has it.

**How it showed.** The network held a commit, which was repeated. The group was deleted for a replay, the first copy arrived, and the replay skipped all 100 records.

**Cause.** What orders commits lives in the group, and went with it.

**Fix.** The coordinator remembers when its last 4,096 groups were deleted. It refuses a commit or join that ends a silence which began before that.
[`LateChanges`](peers-late-kafka-admin-call-erases-topic.md) refuses one that may have waited out a pause.

**Test.** `KafkaLateChangesTest.aLateCommitDoesNotBringADeletedGroupBack`.

**Cost.** A standalone consumer's first commit after its group's deletion, or after a pause of its coordinator, is refused once. Deletions elsewhere needed [a later fix](kafka-held-change-on-open-connection.md).
