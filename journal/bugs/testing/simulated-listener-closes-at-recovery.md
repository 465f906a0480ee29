# The simulated listener for producers stops for good at a recovery

**Open, in the tests only.** It has no test of its own. Seed 17 of the product simulation showed it on an earlier commit.

**How it shows.** The simulation waits in vain "until Kafka's transaction has its outcome". Every request of the producer fails with "the cluster has been replaced or recovered".
It looks like [a late opening](../kafka-late-opening-fences-own-producer.md), which was the first guess.

**Cause.** `SimListener` uses an ordinary client, which is bound to one history and follows a switch. A real listener uses its node's own, which does neither. It takes a recovery after which the listeners' nodes run on.

**Fix, not applied.** [The patch](../../alternatives/simulated-listener-in-node.patch) gives it the node's client. With that, the failing run passes. It may shift seeded runs, and the product simulation's other seeds have not been run with it.
