# Leads about the archive and compaction

Suspicions from independent tests, and what became of each.

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A partition's floor hides a tombstone whose value is in another partition | Fixed for keys that Weft moved | [Its file](../bugs/floor-hides-tombstone-of-moved-key.md). [Other keys](../bugs/floor-hides-tombstone-in-other-partition.md) are fixed in part |
| A paused archiver shortens a tombstone's age | Fixed | [Its file](../bugs/held-up-archiver-shortens-tombstones.md) |
| A group that turns to the log after a failed read of files later misses tombstones | Already fixed | `ArchiveReadTest.oneThatPassesOverItWaitsForTheFilesAndSoNeverGetsTheDeletedValue`, `DroppedTombstonesTest.aGroupThatAddsAPlainTopicGetsNoValueWhoseTombstoneItPassesOver` |
| A member whose slots stand at the start gets fresh marks, which then cover other slots | False as tested | `ArchiveReadTest.aSlotAtTheStartDoesNotHideTheTombstonesThatOthersHaveMissed`. Slots that it takes over later were not tried |
| A Kafka consumer reads a value in the log, returns to the files, and finds the tombstone gone | True only beyond `delete.retention.ms`, as in Kafka | The tombstone stays that long after the value has left the files, so the consumer is at least that far behind |
| A search by time reads a compacted topic's log, and names a record that no fetch gives | True, and nothing is skipped | The log has every survivor too, so the answer is at or before the first one. The highest timestamp can be a replaced record's until the trim |
| Compaction stands still after a clock that ran ahead is set right | Already fixed | `CompactionTest.tombstonesGoOnAgingOnceTheClockIsSetRightAndAcrossRestarts` |
| A deleted key with two routing numbers returns | Already fixed | `CompactionTest.aTombstoneStaysForAsLongAsAnotherPartitionHasAnOlderValue` |
| A cleaning for a size's floors also keeps a later `compact=true` from running | Already fixed | Floors are the same whoever raised them: `CompactionTest.aQuietTopicIsCompactedOnceThatIsSwitchedOn` |
| Full disks, or more keys than fit in memory, were never tried | False | `ArchiveTest.aCopyHasReservedSpaceSoThatFullDisksCanBeTrimmed` and `moreKeysThanFitInMemoryTakeSeveralPasses` |
| Over 2,048 files of one topic were never tried | Not settled | |
| A key from Kafka's producers keeps its old value through compaction, once added partitions have moved it | True, as in Kafka. The manual said otherwise, and is corrected | Kafka's records are [pinned](../dense-offsets.md), so `Merge` takes their partition as chosen. Of 24 messages of 12 keys, 21 stayed with Java's hash, 22 with librdkafka's, and 12 from HTTP. Each key's last message stayed, and came last. Dropping more would empty a key in a partition whose consumer was never told |
