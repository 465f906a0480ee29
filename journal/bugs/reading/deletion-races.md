# A record can arrive while its Kafka topic is deleted, and a topic beyond topics.max can take a message

**Found by** a reading of the manual's exceptions.

**How it showed.** In the simulator, 40 lanes met 2,000 new topics at once under `topics.max=1000`, and 1,380 topics took a message. The deletion was found by reading.

**Cause.** A deletion waits out the listeners' lease, which did not fence a record that is already on its way. Each lane let up to 128 new topics go ahead
of the root's answer, and the margin below the quota allowed for only a few lanes.

**Fix.** A lane lets only its share go ahead: what is left of half the quota, over the most lanes that the members can have.

A listener acknowledges a record only while it has a lease on the partitions that the record was sent to (`DeletionFence`). Then any deletion that ends later sees
the record. Without one it reads the table, and brings a deleted topic back as it was. If the name has other partitions by then, the batch fails with `UNKNOWN_SERVER_ERROR`.

**Test.** `TopicQuotaTest`, and `DeletionFenceTest`, which stages the late record in the simulator. Its first three cases fail if the fence mends nothing. No test holds a record up inside a real listener, so none fails if the listener does not use the fence.

**Cost.** In a large cluster, a new topic's first batch more often waits for the root. After an outage of over 5 s, answers to producers wait for one reading of the table.
A topic that comes back so has lost its `max.message.bytes`.

**Left.** A topic that has gone ahead [can still be overtaken](../publishing/overtaken-topic-passes-quota.md).
