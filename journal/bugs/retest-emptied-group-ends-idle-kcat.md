# With one listener, a group that empties ends every `kcat -P` that waits for its first input

**Fixed.** Found by an independent test of [the fix for late resets](kafka-late-reset-by-librdkafka-undoes-commits.md). No release has it.

**How it showed.** An unrelated consumer closed. Four waiting producers exited with "All broker connections are down", and stored nothing.

**Cause.** A group that emptied closed the idle connections of librdkafka's tools. A producer that has sent only `ApiVersions` looks like one.

**Fix.** No connection is closed beforehand. A late reset is still refused.

**Test.** `KafkaResetsTest.aGroupThatEmptiesLeavesIdleProducersAndOtherGroupsConsumersConnected`.

**Cost.** [An idle tool's reset can fail once](kafka-idle-tools-reset-fails-once.md).
