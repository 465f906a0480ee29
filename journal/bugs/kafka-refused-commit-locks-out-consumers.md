# One Kafka commit that is refused as too large keeps consumers of all other groups from joining at that listener

**Fixed.** An independent test of the Kafka listener found it.

After a commit of 40,960 partitions was refused at the smallest listener, no consumer of another group could join.

**Cause.** `CommitOrder` entered every partition before the write, and kept the entries when the write was refused. It also kept those of deleted offsets for ever.

**Fix.** An entry goes once all its writes have been refused. That of a deleted offset goes with the generation.

**Test.** `StoredKafkaGroupsTest.aRefusedCommitTakesNoRoom`.

**Cost.** None.
