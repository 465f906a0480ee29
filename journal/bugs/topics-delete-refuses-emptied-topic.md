# `weft topics delete` does not take a topic that `DeleteRecords` has emptied

**Open.** An independent test of topics found it.

After Kafka's `DeleteRecords` had hidden all 100 messages, `--empty` left the topic, and deleting it by name failed.

**Cause.** The check counted from the topic's common floor, and `DeleteRecords` raises those of single partitions.

**Test.** `EmptyTopicDeletionTest.aTopicWhosePartitionsHideAllTheirMessagesIsEmpty`.
