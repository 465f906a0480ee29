# A deleted topic came back outside its user's quota, or without its retention

**Found by** independent tests of HTTP and of conditions.

**How it showed.** For 10 s after a deletion, a publish over HTTP created the topic again as nobody's. For 2 s, `publishIf` created a conditional topic again with the log's retention.

**Cause.** Both senders remembered for a while that the topic existed, and a broker creates the topic of any batch.

**Fix.** The root never creates a conditional topic for a message, so the call is lost as `NOT_FOUND`. HTTP forgets its topics at each deletion, by the same fact of the view as the lanes.
If a node's message still creates a deleted topic, the topic stays its earlier owner's. That covers a batch on its way, and Kafka's listeners, which poll five times a second.

**Tests.** `ConditionsTest.nothingButAnAdminCreatesADeletedTopicAgain` and `HttpApiTest.usersAreHeldToTheirRightsAndQuotas`.

**Cost.** None for a message. Asking the root for each request would have been simpler, but adds a round trip, and load on the root from every node.
A message that was on its way can still bring a topic back beyond a limit, as [the manual](../../../docs/topics.md#deleting) says.
