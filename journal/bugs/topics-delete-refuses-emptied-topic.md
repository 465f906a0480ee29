# `weft topics delete` does not take a topic that `DeleteRecords` has emptied

**Fixed.** An independent test of topics found it.

After Kafka's `DeleteRecords` had hidden all 100 messages, `--empty` left the topic, and deleting it by name failed.

**Cause.** The check counted from the topic's common floor, and `DeleteRecords` raises those of single partitions.

**Fix.** Client and root both look at each partition if the topic has such floors.

**Test.** `EmptyTopicDeletionTest.aTopicWhosePartitionsHideAllTheirMessagesIsEmpty`.

**Cost.** One or two lookups for each of those partitions.
