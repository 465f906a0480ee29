# One key from a librdkafka producer goes to two members of a key-sharing group

**Found by** an independent test of the clients.

**How it showed.** 99 of 1,000 keys that kcat wrote to two topics went to two members.

**Cause.** One routing number is both partition and slot, and it is moved to fit the partition that the client chose.

**Open.** A fix needs a slot that is apart from the routing number, which changes the stored format. Not tried. `partitioner=murmur2_random` avoids
it.

**Test.** `KafkaRefusalsTest.aKeyHasOneSlotInWhicheverPartitionItsProducerPutsIt`, expected to fail.
