# A tool's late reset undoes what a Kafka group's members committed before they left

**Fixed.** It was a stated limit.

**Cause.** A new generation cleared what the coordinator knew of connections, so that a tool with an old connection could reset an empty group.

**Fix.** A reset by Java's client, which Kafka's own tools use, must come on a connection that was made after the last commit. Otherwise the connection is closed, and the client tries again if it still means it.

**Test.** `KafkaLateRequestsTest.aLateResetByJavasToolDoesNotUndoWhatMembersCommittedBeforeTheyLeft`.

**What is left.** Other clients' resets [are not checked](kafka-late-reset-by-librdkafka-undoes-commits.md). A late one and a timely one on an old connection are the same bytes, and librdkafka's admin client does not try again.

So it would fail in plain use, which `aToolWithAnOldConnectionCanResetAGroupWhoseMembersHaveLeft` forbids.
