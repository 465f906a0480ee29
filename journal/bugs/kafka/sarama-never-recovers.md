# Idempotent producers of sarama up to 1.47 never recovered from a node's failure

**Found by** a test with the real client: after two nodes were killed and restarted in turn, 0 of 6 producers were back at their rate, against 6 of 6 on Kafka.

**Cause.** Two workarounds for other clients. sarama sends a request with no topics before each new epoch, and the listener closed the connection,
[for kafkajs's sake](../kafkajs/kafkajs-sends-nothing-after-hang.md). And after any refusal it answered eight gaps with a timeout, for librdkafka's sake, also in later epochs, where no retry can fill them.

**Fix.** An empty request gets `NOT_LEADER_OR_FOLLOWER` for a partition with no name. kafkajs goes by the first error of an answer, and asks for metadata. sarama looks only at the partitions that it sent.
A second empty request in a row still closes the connection. Gaps are excused only up to the epoch of the batch that failed.

**Weighed.** Closing only for kafkajs needs to know it. With its default version sarama asks for no versions and sends the same bytes, and the empty request can be its connection's first.

**Test.** `KafkaJsTest.aRequestWithNoTopicsIsNotAnsweredAsASuccess`, `butTheConnectionGoesOnAfterIt` and `KafkaRetriesTest.aRefusalExcusesNoGapInALaterEpoch`. They make sarama's requests by hand. The real client has not been run against the fix.
