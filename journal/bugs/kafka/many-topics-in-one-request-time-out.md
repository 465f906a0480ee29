# One request that created thousands of topics with long names failed every time

**Found by** an independent test of the table's [own quota](kafka-topic-table-full-early.md).

**How it showed.** `CreateTopics` with 5,000 names of 249 characters got `REQUEST_TIMED_OUT`, and `Metadata` with 9,000 new ones got `LEADER_NOT_AVAILABLE`. So did every retry.

**Cause.** The listener stored all new entries in one commit, and a shard takes none above 1 MiB.

**Fix.** It stores 1,000 at a time.

**Test.** `LargeTopicTableTest.oneRequestCreatesTopicsUpToTheLimit`. On real processes the two requests succeed, in 3 s and 9 s.

**Cost.** The table is read again for each piece. A request that fails may have created some of its topics, as in Kafka.
