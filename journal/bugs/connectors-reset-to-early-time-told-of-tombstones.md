# A group that was reset to a time before its compacted topic existed was told of dropped tombstones

**Fixed.** Found by an independent test of the connectors.

**How it showed.** The reset gave position 5, where the topic's first message lay. A tombstone then expired, and the group's first read failed.

**Cause.** A reader counted as new only at or below its topics' start, which was 0.

**Fix.** A reset or an open by time also counts as new if the earliest time gives the same position. A seek does not, since its reader may have seen values.

**Test.** `DroppedTombstonesTest.aTimeBeforeEveryKeptMessageIsTheStart`.

**Cost.** A second search by time, for readers that name topics and begin [at or below the log's start](readers-recent-time-needs-store.md).
