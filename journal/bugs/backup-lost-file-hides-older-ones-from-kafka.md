# A recovery that drops one archive file hides all of the topic's older, whole files from Kafka's consumers

**Open.** Kafka's partitions begin after the last lost file. Weft's readers still get the older ones.

Found by an independent test of backup and recovery. After a file of 30 messages was given up, Weft's reader got 1,001 messages, and kcat one.

**Cause.** `KeptTopic.lostTo` is one mark, and `Listing.keptFrom` begins the partitions there.

**What a fix needs.** Losses as ranges, which fetches and searches pass as they pass compacted records.

**Test.** `KafkaArchiveFaultsTest.aLostFileDoesNotHideTheOlderOnes`, which is expected to fail.
