# A deleted topic's offsets could not be deleted if a transaction had committed them

**Fixed** in 0.7. Found by an independent test of 0.6.

**How it showed.** `deleteConsumerGroupOffsets` answered `UNKNOWN_TOPIC_OR_PARTITION`, and the group went on listing the offset.

**Cause.** An unknown topic is excused only if `CommitOrder` knows the offset, and it heard of none that transactions brought.

**Fix.** It hears of them, and of those that are held when a listener takes the group over.

**Test.** `TransactionalCommitOrderTest.theyCanBeDeletedAfterTheirTopic`.

**Cost.** About 200 bytes of a listener's heap for each such offset, as for plain ones.
