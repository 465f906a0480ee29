# A late reset by librdkafka's admin client undoes what a Kafka group's members committed before they left

**Fixed.** It is what [an earlier fix](kafka-late-reset-undoes-commits.md) left.

**How it showed.** A member joined, committed 7 and left. A reset to 0 then arrived on an older connection that had named itself librdkafka, and was stored.

**Cause.** Only Java's resets were checked. A late reset and a timely one on an old connection are the same bytes, and librdkafka's admin client does not try again.

**Fix.** A reset by any other client that names itself is refused if it ends a silence that began before the last commit.
Closing the silent connections of tools beforehand was tried, and [hit other clients](retest-emptied-group-ends-idle-kcat.md).
A connection is silent after 0.2 s, or after up to 2.2 s if it has been in use for that long, so a tool that polls is left alone.

| Option, on paper | Why not |
| --- | --- |
| Close every idle connection of librdkafka | kcat exits when it loses its only one |
| Wait for the end of the abandoned connection | The client keeps it for a minute after the call has timed out |

**Test.** `KafkaLateRequestsTest.norDoesOneByLibrdkafkasAdminClient` and `KafkaResetsTest`.

**Cost.** [A timely reset on an idle connection can fail once](kafka-idle-tools-reset-fails-once.md). A reset that is held for less than the silence passes, as does one from a client with no name.
