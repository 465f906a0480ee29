# An aborted transaction's offsets were committed with the next, if that repeated its `AddOffsetsToTxn`

**Fixed.** Found by an independent test of [the first fix of late offsets](kafka-late-offsets-undo-later-ones-in-transaction.md). No release has it.

**How it showed.** librdkafka's offsets were held, and their transaction was aborted. The next one lost the answer to its announcement, and repeated that. The held offsets arrived just before its own, and both were committed, so input was skipped.

**Cause.** Offsets were compared only if more came than had been announced, for whichever group.

**Fix.** Announcements and digests are kept by group, and [another connection's offsets are always compared](../kafka-late-requests.md#offsets).

**Test.** `LateOffsetsTest.alsoIfTheAnnouncementWasRepeated` and `anotherGroupsAnnouncementAdmitsNone`.

**Cost.** The first transaction after an abort is aborted too, if it sends a group's offsets twice, for different partitions, and loses its connection or its shard's owner in between.
