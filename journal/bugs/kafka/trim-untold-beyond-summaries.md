# Beyond the root's room for summaries, Kafka's consumers passed trimmed records untold

**Found by** an independent test of clients.

**How it showed.** On nodes of 1 GiB with 21 topics of 4,096 partitions, the last topic was trimmed at 40. Its earliest offset stayed 0, and a consumer at 10 got offset 40 with no error.

**Cause.** A topic whose tracks did not fit counted as one that Kafka's clients had not used, and trims passed over it.

**Fix.** The root notes such a topic's number of partitions (`NotePartitions`). Trims read its losses from the log and write them down, at 8 bytes a partition.

**Test.** `UntoldLossTest.aTrimIsToldThoughTheRootHasNoMemoryForTheTopicsTracks`.

**Cost.** The leader reads such a topic back until it has met each partition, which may be all that is trimmed.
