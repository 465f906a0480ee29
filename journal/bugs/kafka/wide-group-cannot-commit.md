# A Kafka consumer of 9,000 partitions could not commit

**Found by** an independent test of Kafka's clients.

**How it showed.** Nine topics of 1,000 partitions got `INVALID_COMMIT_OFFSET_SIZE`.

**Cause.** A commit was one record of at most 512 KiB, half of what its group may hold.

**Fix.** A record may be as large as the bucket's quota, which counts more for each offset than a record does. So whatever a group may hold fits in one
commit. Splitting a commit was rejected, since a part could be stored and the rest refused.

**Test.** `KafkaRefusalsTest.aGroupCommitsNineThousandPartitions`.

**Cost.** A slice can be 512 KiB larger. The quota of 1 MiB stays, and the manual states it in partitions.
