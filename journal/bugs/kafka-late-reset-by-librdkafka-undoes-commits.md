# A late reset by librdkafka's admin client undoes what a Kafka group's members committed before they left

**Fixed.** It is what [an earlier fix](kafka-late-reset-undoes-commits.md) left.

**How it showed.** A member joined, committed 7 and left. A reset to 0 then arrived on an older connection that had named itself librdkafka, and was stored.

**Cause.** Only Java's resets were checked. A late reset and a timely one on an old connection are the same bytes, and librdkafka's admin client does not try again.

**Fix.** A reset by any other client that names itself is refused if it ends a silence that began before the last commit.
So that no timely one meets that refusal, `Tools` closes the silent connections of librdkafka's tools when a group becomes empty or groups move. A tool that still runs connects again.
A connection is silent after 0.2 s, or after up to 2.2 s if it has been in use for that long, so a tool that polls is left alone.

| Option, on paper | Why not |
| --- | --- |
| Close every idle connection of librdkafka | kcat exits when it loses its only one |
| Wait for the end of the abandoned connection | The client keeps it for a minute after the call has timed out |

**Test.** `KafkaLateRequestsTest.norDoesOneByLibrdkafkasAdminClient` and `KafkaResetsTest`. confluent-kafka 2.13.2 made 24 timely resets, with old and new connections, and none failed.

**Cost.** A tool's request that crosses the close fails once. So can a reset through a producer's idle connection. A reset that is held for less than the silence passes, as does one from a client with no name.
