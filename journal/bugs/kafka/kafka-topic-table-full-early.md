# Kafka's table of topics was full at about 7,000 long names, and the client was told of a timeout

**Found by** an independent test of the clients.

**How it showed.** Creating topics with names of 120 characters ended in `REQUEST_TIMED_OUT`, which clients retry.

**Cause.** The table is one group, a bucket has 1 MiB, and the shard's refusal was taken for an outage.

**Fix.** The table has a quota of its own, 3 MiB, which holds 10,000 names of 249 characters. So a user's group in its bucket can no longer keep topics out, nor the
table that group's offsets. A refusal is `POLICY_VIOLATION`, with the advice to delete topics.

**Test.** `PartitionTableRoomTest`, both of whose cases failed, and `KafkaMemoryTest.aTableThatIsFullOfLongNamesRefusesMoreForGood`.

**Cost.** With such names, each reading of the table and each checkpoint of its bucket is up to three times as large.
