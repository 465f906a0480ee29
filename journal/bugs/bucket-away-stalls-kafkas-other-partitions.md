# While the store is away, a Kafka consumer with one partition in the bucket gets nothing from its other partitions

**Fixed.** A fetch leaves out the partitions that the archive is slow to answer for.

Found by an independent test of object storage. A consumer got none of 100 records that lay on the broker.

**Cause.** `Fetch` located all its partitions in one question, which failed as a whole. A replay of a kept topic that was under way held up each fetch for 5 s.

**Fix.** The question [takes bounds](../store-away.md) after half a second, and so does Java's request for the earliest offsets. After a connection has waited for files in vain, it tries them only now and then.

**Test.** `KafkaArchiveFaultsTest.aPartitionOnTheBrokersIsServedBesideOneInAStoreThatIsAway`, `theStartOfAPartitionOnTheBrokersIsToldBesideOneInAStoreThatIsAway`, `aReplayThatTheStoreHasInterruptedSeldomHoldsUpOtherPartitions` and `aStoreThatIsSlowerThanAFetchWaitsStillServesIt`.

**Cost and limits.** Some fetches still take half a second, and beside an interrupted replay one a minute takes 5 s. Other clients' requests for the earliest offset, and searches by time, still wait for the store, since clients misread their errors.
