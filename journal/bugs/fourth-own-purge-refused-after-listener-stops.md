# After a partition's leader has moved, librdkafka's deletion of all its records can fail once because of the client's own earlier one

**Open.** Found by an independent test of [the rule for held calls](../kafka-late-changes.md), which caused it. Release 0.4 does not have it.

**How it showed.** After a listener had stopped cleanly, 7 of 48 calls failed with `NOT_CONTROLLER`. No data is lost.

**Cause.** The client's connection to the new leader was idle while it emptied the partition at the former one. `Conflicts` takes that for the repeat of a held call.

**What is left to try.** Count only deletions since this listener first led the partition during the silence. It must know of all moves in that time: if the partition went away and came back, the call may really have been held, and would erase newer records.

**What to do.** Repeat the call.

**Test.** `KafkaTimelyChangesTest.aPurgeIsNotRefusedForTheClientsOwnAtTheFormerLeader` is expected to fail.
