# A record can arrive while its Kafka topic is deleted, and a topic beyond topics.max can take a message

**Found by** a reading of the manual's exceptions.

**How it showed.** In the simulator, 40 lanes met 2,000 new topics at once under `topics.max=1000`, and 1,380 topics took a message. The deletion has not been reproduced.

**Cause.** A deletion waits out the listeners' lease, which does not fence a record that is already on its way. Each lane lets up to 128 new topics go ahead
of the root's answer, and the margin below the quota allows for only a few lanes.

**Fix**, for the quota. A lane lets only its share go ahead: what is left of half the quota, over the most lanes that the members can have.

**Open.** The deletion.

**Test.** `TopicFloodTest`. The deletion has none.

**Cost.** In a large cluster, a new topic's first batch more often waits for the root.
