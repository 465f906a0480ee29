# One user's Kafka producer without idempotence takes all of a shard's names

**Open.** An independent test of recent fixes found it.

With `shard.names=200` and one shard, a user sent one record to each of 300 partitions. That took the last tenth of the names too. Another user's first named publisher was refused, and its first Kafka record timed out.

**Cause.** `PartitionWriter.open` opens a name for each partition as the node, for no user. `IdentityRoom` lets nodes take the reserve.

**Test.** `KafkaNamesRoomTest.aProducerWithoutIdempotenceLeavesRoomForAnotherUser`, expected to fail.
