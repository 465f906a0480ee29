# The simulated listener for producers stops for good at a recovery

**Fixed, in the tests only.** Seeds 17 and 60039 of the product simulation showed it.

**How it shows.** The simulation waits in vain "until Kafka's transaction has its outcome". Every request of the producer fails with "the cluster has been replaced or recovered".
It looks like [a late opening](../kafka-late-opening-fences-own-producer.md), which was the first guess.

**Cause.** `SimListener` uses an ordinary client, which is bound to one history and follows a switch. A real listener uses its node's own, which does neither. It takes a recovery after which the listeners' nodes run on.

**Fix.** It has the node's client. `TransactionalProducersTest` stages the case.
