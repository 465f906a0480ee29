# The names of Kafka's idempotent producers can be deleted, and a retry is then stored twice

**Found by** a check of suspected bugs.

**How it showed.** `deletePublisherName` took `__weft_kafka/t/0` and `kafka/0/ID/t/0`. After the second, a retry got a second offset.

**Cause.** Deleting did not check the reserved prefix, and producers' names are not under it.

**Open.** Names under `__weft_` can no longer be deleted. Producers' names still can, by their owner or an admin. Moving them under the prefix needs a
mark in the producer's id, since old and new listeners must agree on the name. Not tried.

**Test.** `KafkaRefusalsTest.aPartitionsNameCannotBeDeleted` passes, and `anIdempotentProducersNameCannotBeDeleted` is expected to fail.
