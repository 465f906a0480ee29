# Retention all but stops if one batch takes the leader a second to read

**Found by** an independent test of [the fix that begins trims with small steps](fix12-large-messages-stop-all-publishers-in-retention.md), which made it far worse. Release 0.2 does not have it.

**How it showed.** With a Kafka listener, batches of 15 MB and 100 Mbit/s to the leader, 400 of 90,000 messages were trimmed in 70 s, while the leader read 936 MB of a 90 MB log.

**Cause.** A step is counted in positions, and costs whole batches. It grows only if it took under a second, so it stays at 8 positions and fetches the same batch again for each. Holes are read in the same steps.

**Open.** A step should end where the batch that it has read ends.

**Test.** `LargeBatchStepsTest`, which is expected to fail. It drives only the size of steps.

**Tried and failed.** Letting steps grow while they take under one and a half times as long as the smallest. That mends the case above, but the log outgrew the bound of `RetentionPaceTest.largerMessagesDoNotFillTheRoomThatSmallOnesLeave`, and batches that take over 5 s stayed stuck.
