# A forced trim that took none of a compacted topic's messages made it look empty to new Kafka consumers

**Fixed** where the index can tell. An independent test of the operator's tools found it: kcat got 1 of 1,001 keys, and Weft's reader all.

**Cause.** A forced trim noted a loss for every kept topic whose copy ended below it, and Kafka's earliest offset lies after a topic's last loss. A quiet topic's copy trails the log by seconds, or by a whole trim.

**Fix.** The leader first asks the index which of those topics have had no message since their copies end (`QuietTopics`), and names them in the command. They lose nothing. A topic for which no answer comes within 2 s counts as harmed.

**Test.** `ForcedTrimOfKeptTopicsTest.aQuietTopicStaysWholeForNewKafkaConsumers` and `aTopicWithNoMessageInTheGapLosesNothing`.

**Cost.** One or two lookups for each kept topic. They run beside the sample that a forced trim already waits for, with the same patience. It needs format 7, and earlier forced trims are not mended.

**What remains.** After a real loss, or with a stuck indexer, the earliest offset still lies [after the loss](forced-trim-hides-older-files-from-kafka.md). `ForcedTrimOfKeptTopicsTest.aNewKafkaConsumerGetsWhatIsKeptBeforeALoss` is expected to fail.
