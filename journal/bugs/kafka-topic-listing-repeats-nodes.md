# After listeners change, librdkafka's next listing of topics can repeat brokers, some at another's address

**Open.** It is what [the fix for descriptions](retest-describe-cluster-lists-wrong-nodes.md) left. Release 0.4 does not have it.

**Cause.** A tool that lists a topic by name sends the same bytes as a producer, which needs those entries to [keep its order](kafka-held-up-request-lands-late.md).

| Option, on paper | Why not |
| --- | --- |
| Spare connections that have not produced | A producer hears of a move from any listener, as a rule not from its silent leader |
| Spare connections that have made an admin call | A producer's handle can make those too |
| List the former leader once, at another spelling of its address | An IP address has no other that certificates and all clients take |

**What to do.** Take each broker's last entry, or ask again.

**Test.** `KafkaLateRequestsTest.soDoesItsListingOfATopic` is expected to fail.
