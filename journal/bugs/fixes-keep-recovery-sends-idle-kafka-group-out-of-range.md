# A recovery set a transactional Kafka group back to offset 0, so its consumers skipped every kept record

**Fixed.** Found by an independent test of the fix for [forgotten transactions](tools-recovery-keeps-commits-of-forgotten-transactions.md), which brought it. No release has it.

**How it showed.** A Kafka group has committed its topic's end in a transaction, and the log is trimmed past that commit. 100 more records come. A recovery from an old root log kept them all, and set the commit to 0.
A consumer with default settings was told that this is out of range, reset to the end, and got none of them. That also hit a group with no transaction in the forgotten log.

**Cause.** `KeptCommits` fell back to the topic's base, and not to the partition's earliest kept offset.

**Fix.** The recovery marks such a commit (`TakenBack`) with the position of the partition's first kept record, and with what had been committed. `OffsetFetch` gives the lower of that commit and the earliest offset.
If the partition has lost a record since the recovery, it gives one less, so that the fetch tells of it. The group's lag is counted by the same mark. A commit that the kept log has comes back with its own metadata, where it kept that of the forgotten one.

| Option | Why not |
| --- | --- |
| Ask the index during the recovery | It does not run while the log is stopped, and its samples may be among what is lost |
| Store the position as the offset | Only renumbered records have their positions as offsets. Elsewhere it would skip |
| A plain mark for "earliest" | It would hide a loss from before the recovery, and one between the recovery and the group's start |

**Test.** `ForgottenTransactionsTest.aCommitNeverGoesBackBelowTheEarliestOffset`, `aGroupThatHadLostRecordsBeforeIsStillTold` and `soIsOneThatLosesThemAfterTheRecovery`.

**Cost.** One lookup for each such partition in `OffsetFetch`, until the next commit. Until then `weft groups describe` shows the topic's base as its offset.
