# A late reset by librdkafka's admin client undoes what a Kafka group's members committed before they left

**Open.** It is what [an earlier fix](kafka-late-reset-undoes-commits.md) left.

**How it showed.** A member joined, committed 7 and left. A reset to 0 then arrived on an older connection that had named itself librdkafka, and was stored.

**Cause.** `ClassicGroup` checks the age of the connection for an empty group's reset only if it comes from Java's client.

**Why it is not fixed.** A late reset and a timely one on an old connection are the same bytes. librdkafka's admin client does not try again, so refusing both would make it fail in plain use.

**Test.** `KafkaLateRequestsTest.norDoesOneByLibrdkafkasAdminClient` is expected to fail.
