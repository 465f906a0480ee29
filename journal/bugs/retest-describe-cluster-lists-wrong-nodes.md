# After a listener returns, librdkafka's `describe_cluster` repeats nodes and gives wrong addresses

**Fixed.** Found by an independent test of [the fix for librdkafka's order](kafka-held-up-request-lands-late.md). No release has it.

**How it showed.** An admin client listed a topic, and a listener started. Its next description of the cluster had nine nodes of three.

**Cause.** A connection that had once asked as a producer does got the entries meant for producers in whatever metadata came next.

**Fix.** `OpenRequests` adds none to an answer without topics, nor to a description of topics on a connection that has not produced. They wait for the next request that may be a producer's.

**Test.** `KafkaLateRequestsTest.librdkafkasDescriptionsListEachNodeOnceAfterAMove`.

**Cost.** None is known. [A listing of topics](kafka-topic-listing-repeats-nodes.md) still gets the entries.
