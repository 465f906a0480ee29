# One user within a quota of 50 topics keeps all others from creating a topic through Kafka

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** After one user's topics of 4,096 partitions, another's first topic of three got `POLICY_VIOLATION`.

**Cause.** `TopicEditor` checked only the cluster's sum.

**Fix.** The last tenth is for users who have less than is left, as with topics. `Reserve` has that rule for every limit. It holds from format 5 on, and counts the topics that a user has already.

**Test.** `SharedLimitsTest.oneUserLeavesPartitionsToOthers`.

**Cost.** One user who is no admin gets 180,000 of the 200,000 partitions.
