# Pipelined Kafka admin calls each wait half a second, so a bulk deletion times out

**Fixed.** Found by an independent test of [the fix for late admin calls](peers-late-kafka-admin-call-erases-topic.md). No release has it.

**How it showed.** librdkafka's deletion of 400 groups timed out after a minute, with about 150 left.

**Cause.** A silence ended only when all requests had been answered, so each queued change waited in turn for the end of its connection.

**Fix.** A change does not wait if another on its connection has passed within the last second. The checks for a pause and for a closed connection still apply to each.

**Test.** `KafkaLateChangesTest.pipelinedChangesShareOneWait`.

**Cost.** None is known.
