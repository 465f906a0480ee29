# Records that were trimmed before Kafka's clients used their topic are passed untold

**Found by** an independent test of leads in the Kafka listener.

**How it showed.** With `kafka.partitions=4`, `weft publish` wrote 4,000 messages and the log was trimmed at 3000. Earliest was
0, and a Kafka consumer that began at 100 with `auto.offset.reset=error` was served offset 3000.

**Cause.** A topic's messages are sorted into partitions only once it has some, and by then the trimmed ones cannot be read. What
the topic lost is only a doubt for each partition, and the listener refuses no offset that is in doubt.

**Open.** Create the topic with a Kafka client before the first trim, or compare a position that comes from elsewhere with the
log's start before giving it to a Kafka consumer.

**Test.** `UntoldLossTest.aTrimFromBeforeTheTopicHadPartitionsIsTold`, which is expected to fail: earliest is 0 and not 13,508.
