# A tool's late reset undoes what a Kafka group's members committed before they left

**Fixed.** It was a stated limit.

**Cause.** A new generation cleared what the coordinator knew of connections, so that a tool with an old connection could reset an empty group.

**Fix.** A reset by Java's client, which Kafka's own tools use, must come on a connection that was made after the last commit. Otherwise the connection is closed, and the client tries again if it still means it.

**Test.** `KafkaLateRequestsTest.aLateResetByJavasToolDoesNotUndoWhatMembersCommittedBeforeTheyLeft`.

Other clients do not try again, and needed [a fix of their own](kafka-late-reset-by-librdkafka-undoes-commits.md).
