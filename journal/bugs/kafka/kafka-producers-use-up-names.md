# Kafka producers that had gone used up the names that Weft's own publishers need

**Found by** an independent test of the clients.

**How it showed.** After 48 runs of a job that writes 500 partitions, on small nodes, new producers and names were refused.

**Cause.** Each pair of a producer and a partition was a name for 26 hours, and they came from the one pool of all names.

**Fix.** They may take seven eighths of a shard's and a bucket's names. The rest is for named publishers, and for the partitions of producers without idempotence.

Between 75% and 85% of the room, their expiry falls from `name.expiry` to a 24th of it, so the longest idle go first, and none stays for more than about four hours. That is safe at any age:
the bucket keeps the highest [stamp](../../kafka-producers.md#110-forgetting-a-kafka-producer-without-trusting-a-clock) that it has forgotten, and refuses a retry by that. A producer that comes back with recent records is told of a gap
or of an unknown producer id, and starts a new epoch.

**Open.** Producers that fill the room within those hours still have new ones refused, with `KAFKA_STORAGE_ERROR` and a line in the node's log that names the remedy. Stamps are whole hours,
so forgetting a name of this hour would end healthy producers. Forgetting without the stamp is what Kafka does after a day, but `UNKNOWN_PRODUCER_ID` makes clients renumber and resend, so a retry would be stored twice in silence.
Finer stamps need the time of issue in the producer id, which has no bits left, and an open for each step. That was not built. It would shorten the hours, but not end the refusals: a producer that wrote seconds ago may still retry,
so forgetting it means ending it or storing its retry twice, and a burst faster than that must be refused.

A closed connection does not show that a producer has gone, since one whose answer was lost closes it too, and then retries. So each producer that may retry needs a record, or a refusal of all that are older than some mark.
The first is bounded by memory, and the second ends producers that are alive. Refusing a new one is the only choice that harms no producer which has written.

**Test.** `IdentityTest.kafkasIdleProducersMakeRoomOnlyWhenNewOnesWouldBeRefused`, and `KafkaNamesRoomTest`, in which `producersThatHaveGoneLeaveRoomForNewOnes` is expected to fail.

**Cost.** Idempotent producers reach their limit an eighth sooner. In a shard that is nearly full, a producer that is over two hours old and sends records as old can get `PRODUCER_FENCED`, where that took a day.
