# A Kafka consumer of 9,000 partitions cannot commit

**Found by** an independent test of Kafka's clients.

**How it showed.** Nine topics of 1,000 partitions got `INVALID_COMMIT_OFFSET_SIZE`.

**Cause.** A commit is one record of at most 512 KiB, in which every offset repeats its topic's name.

**Open.** The manual now states the limit. Splitting a commit into several writes would reach the bucket's 1 MiB. Not tried.

**Test.** `KafkaRefusalsTest.aGroupCommitsNineThousandPartitions`, expected to fail.
