# An idle listener refused part of one wide produce request, and with `acks=0` those records vanished

**Fixed.** Found by an independent test of the Kafka listener.

**How it showed.** A producer sent one byte to each of 4,096 partitions in one request, to a node of 1 GiB. It reported all as sent, and 3,312 were stored.

**Cause.** A batch failed at once if `kafka_producers` had no idle partition to close.

**Fix.** `OpenQueues` holds a new partition's queue until another is idle. Later batches join the same queue, so they keep their order. That holds for idempotent producers too.

**Test.** `KafkaRoomTest.partitionsThatFindNoRoomWaitAndKeepTheirOrder`.

**Cost.** A waiting partition takes a few hundred bytes beside its request.
