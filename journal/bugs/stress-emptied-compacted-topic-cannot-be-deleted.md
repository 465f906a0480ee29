# `weft topics delete` never takes a topic that compaction has emptied

**Fixed.** An independent stress test found it. Nothing was lost.

**How it showed.** Every key was deleted, the tombstones expired, and the log was trimmed past them. `--empty` left the topic, and deleting it by name failed with advice that did not help.

**Cause.** Client and root went by the index's counts, which include what compaction has dropped. The emptied files stay, since they carry the counts.

**Fix.** A cleaning notes where the files' first message lies, and a recovery lowers that note for the files that it changes. The root takes a topic for empty if its last message lies below both that and the log's start.
The client's first look asks the root for the same position, so a live topic is not deleted and brought back.

| Option | Why not |
| --- | --- |
| Raise the floor to the first message | Readers that had lost nothing would be told of a trim, and Kafka's earliest offset would move |
| Leave every idle compacted topic to the root's check | Live topics would vanish for a moment with each `--empty` |

**Test.** `EmptyTopicDeletionTest.soIsOneThatCompactionHasEmptiedOnceTheLogIsTrimmed`.

**Cost.** One more question to the root for topics that have files. A topic that was emptied before format 6 counts as empty after its next cleaning, which the upgrade brings.
