# After listeners change, librdkafka's next listing of topics can repeat brokers, some at another's address

**Open.** It is what [the fix for descriptions](retest-describe-cluster-lists-wrong-nodes.md) left. Release 0.4 does not have it.

**Cause.** A tool that lists a topic by name sends the same bytes as a producer, which needs those entries to [keep its order](kafka-held-up-request-lands-late.md).

**What to do.** Take each broker's last entry, or ask again.

**Test.** `KafkaLateRequestsTest.soDoesItsListingOfATopic` is expected to fail.
