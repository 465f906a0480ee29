# An innocent producer made another's records fail, come twice or come out of order

**Found by** an independent test of the fixes.

**How it showed.** Two producers without idempotence shared a host and the default client id, and one gave its records the time of their events. With no fault, Java's batches were reordered
and kafkajs stored 14 of 24 records twice. Release 0.2 does not do that.

**Cause.** [The guard against held requests](held-request-lands-after-later-record.md) took an idle connection's silence for a timeout, and an older timestamp for a request that was given up.

**Fix.** That guess is gone. A batch is refused only if a newer connection began with the same record and timestamp.

**Test.** `KafkaRefusalsTest.anIdleProducerWithOldTimestampsIsNotRefusedForANeighbour`.

**Cost.** A held request that was never sent again can land late, as in release 0.2 and in Kafka.
