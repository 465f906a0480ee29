# If a topic has `retention.bytes`, librdkafka's held deletion of all records erases newer ones, although it was repeated meanwhile

**Fixed.** Found by an independent test of [the rule for held calls](../kafka-late-changes.md). It is a case of [a wider bug](kafka-held-change-on-open-connection.md), and releases 0.4 and 0.5 have it too.

**How it showed.** A proxy held the call on an open connection. It was repeated, five records were stored, and the held call deleted them.

**Cause.** Retention by size raises a partition's floor as a deletion does, so `RecentChanges` counted neither on such a topic. Counting both would refuse idle tools in plain use.

**Fix.** From format 6 on, the topic's record has the floors that users have raised, beside those in force (`Topic.usersFloors`). A listener compares those.
One mark for the whole topic would not do, since a listener polls, and retention may have raised a floor after the user did.

**Tests.** In `KafkaTimelyChangesTest`: `aHeldPurgeThatWasRepeatedSparesNewerRecordsUnderRetentionBySize`, and its twin `aPurgeIsNotRefusedForWhatRetentionBySizeHasTaken`.

**Cost.** 8 bytes for each partition of a topic whose records a user has deleted.
