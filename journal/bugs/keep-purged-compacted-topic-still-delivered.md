# A compacted topic that Kafka's `DeleteRecords` has emptied is still delivered to Weft's readers

**Open.** Found by an independent test of retention and compaction.

**How it shows.** 45 s after the call had succeeded, Kafka's consumers got nothing, and a new `weft read` got 200 of the 300 records. By the code, that lasts until the compaction's lag has passed. Release 0.5 does not have it.

**To stage it.** Give a topic three partitions, `cleanup.policy=compact,delete` and a day's `min.compaction.lag.ms`. Delete all records of all partitions in one call. Without the lag it passes.

**Cause, from reading the code.** `RecordDeletion.floors` puts each floor just after its partition's last record, so even a whole purge gives uneven floors. `TopicEditor.reachOf` applies only the lowest to Weft's readers, and `TidyRules.isCleaningDue` holds back the cleaning that would apply the rest.

**Fix to try.** A deletion that has returned must hold for the topic's readers, whatever the lag of compaction.

**Test.** `RecordDeletionTest.emptyingACompactedTopicDoesNotWaitForItsLag`, which is expected to fail.
