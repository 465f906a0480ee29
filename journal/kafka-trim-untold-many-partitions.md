# Above 32,768 partitions, a trim left some topics' consumers untold

**Found by** an independent test of Kafka's clients.

**How it showed** With nine topics of 4,096 partitions, the last one's earliest offset was too low after a trim, and its consumer got no error.

**Cause** `EdgeScan` had room for 32,768 partitions and left out the other topics. The trim went ahead all the same.

**Open** Its test is marked as expected to fail.

**Test** `TrimLossTest.aTrimLeavesNoDoubtInAnyOfVeryManyPartitions`.
