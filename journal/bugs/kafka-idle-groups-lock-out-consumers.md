# Forty Kafka groups that have no members fill a listener's memory for groups, and no consumer can join for minutes

**Fixed.** An independent test of the Kafka listener found it.

Short jobs each committed 1,000 partitions under a group of their own, at the smallest listener. The 40th got `COORDINATOR_NOT_AVAILABLE`, as did every new consumer.

**Cause.** The coordinator held each empty group for five minutes, and refused newcomers instead of letting one go.

**Fix.** It lets empty groups go for room, the longest unused first. Their fence against late commits is stored with them. A group that is only being taken over no longer counts as a newcomer.

**Test.** `StoredKafkaGroupsTest.groupsWithoutMembersMakeRoom`.

**Cost.** A group that was let go is read again at its next use.
