# If a topic has `retention.bytes`, librdkafka's held deletion of all records erases newer ones, although it was repeated meanwhile

**Open.** Found by an independent test of [the rule for held calls](../kafka-late-changes.md). It is a case of [a wider bug](kafka-held-change-on-open-connection.md), and release 0.4 has it too.

**How it showed.** A proxy held the call on an open connection. It was repeated, five records were stored, and the held call deleted them.

**Cause.** Retention by size raises a partition's floor as a deletion does, so `RecentChanges` counts neither on such a topic. Counting both would refuse idle tools in plain use.

**What is left to try.** Have the topic's record say who raised a floor.

**What to do.** Delete up to a given offset, or close an admin client whose call has timed out.

**Test.** `KafkaTimelyChangesTest.aHeldPurgeThatWasRepeatedSparesNewerRecordsUnderRetentionBySize` is expected to fail.
