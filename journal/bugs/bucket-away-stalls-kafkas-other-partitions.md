# While the store is away, a Kafka consumer with one partition in the bucket gets nothing from its other partitions

**Open.** One partition that needs the store fails the whole fetch.

Found by an independent test of object storage. A consumer got none of 100 records that lay on the broker.

**Cause.** `Fetch` locates all its partitions in one question.

**What a fix needs.** An answer of the index that can fail for one lookup alone.

**Test.** `KafkaArchiveFaultsTest.aPartitionOnTheBrokersIsServedBesideOneInAStoreThatIsAway`, which is expected to fail.
