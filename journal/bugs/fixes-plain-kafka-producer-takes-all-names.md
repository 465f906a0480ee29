# One user's Kafka producer without idempotence takes all of a shard's names

**Fixed.** An independent test of recent fixes found it.

With `shard.names=200` and one shard, a user sent one record to each of 300 partitions. That took the last tenth of the names too. Another user's first named publisher was refused, and its first Kafka record timed out.

**Cause.** `PartitionWriter.open` opened a name for each partition as the node, for no user. `IdentityRoom` lets nodes take the reserve.

**Fix.** The name counts for the user whose batch creates it, as an `Idempotency-Key`'s does.

**Test.** `KafkaNamesRoomTest.aProducerWithoutIdempotenceLeavesRoomForAnotherUser`.

**Cost.** A partition that several users write counts for the first. Names from before the upgrade count for nobody.
