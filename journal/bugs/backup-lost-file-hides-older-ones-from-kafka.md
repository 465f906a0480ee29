# A recovery that drops one archive file hides all of the topic's older, whole files from Kafka's consumers

**Fixed.** Kafka's consumers pass over the given-up range, and get all on both sides of it.

Found by an independent test of backup and recovery. After a file of 30 messages was given up, Weft's reader got 1,001 messages, and kcat one.

**Cause.** `KeptTopic.lostTo` is one mark, and `Listing.keptFrom` begins the partitions there.

**Fix.** [A loss is a range](../losses-as-ranges.md) that the plan names. What a recovery notes in the topic only warns Weft's readers, and hides nothing.

**Test.** `KafkaArchiveFaultsTest.aLostFileDoesNotHideTheOlderOnes`, and `EachLossTest`.

**Cost and limits.** A consumer gets no error at such a gap, just as at positions that the log has given up.
