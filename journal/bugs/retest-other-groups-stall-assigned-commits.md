# While other groups come and go, commits of librdkafka's standalone consumers take seconds or fail

**Fixed.** Found by an independent test of [the fix for late resets](kafka-late-reset-by-librdkafka-undoes-commits.md). No release has it.

**How it showed.** Four short jobs joined and left groups of their own. Commits of consumers with assigned partitions took 3 to 10 s, and some failed.

**Cause.** Their connections to the coordinator looked like a tool's, so each group that emptied closed them. librdkafka doubles its backoff at each close.

**Fix.** No connection is closed beforehand. A late reset is still refused.

**Test.** `KafkaResetsTest.aGroupThatEmptiesLeavesIdleProducersAndOtherGroupsConsumersConnected`.

**Cost.** [An idle tool's reset can fail once](kafka-idle-tools-reset-fails-once.md).
