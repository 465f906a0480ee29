# A Kafka group's offsets in a deleted topic cannot be deleted, and pile up until its commits are refused

**Fixed.** An independent test of the Kafka listener found it.

`OffsetDelete` got `UNKNOWN_TOPIC_OR_PARTITION`. After twelve such topics of 1,000 partitions, the group had no room for a commit.

**Cause.** An offset was removed only if its partition existed.

**Fix.** An offset that the group has is removed, whether or not its partition exists. Offsets still do not go with their topic, since they tell the group of its loss if the name is used again.

**Test.** `StoredKafkaGroupsTest.offsetsCanBeDeletedAfterTheirTopic`.

**Cost.** None.
