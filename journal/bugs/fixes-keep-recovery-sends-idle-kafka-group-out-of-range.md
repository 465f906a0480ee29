# A recovery sets a transactional Kafka group back to offset 0, so its consumers skip every kept record

**Open.** Found by an independent test of the fix for [forgotten transactions](tools-recovery-keeps-commits-of-forgotten-transactions.md), which brought it. No release has it.

**How it shows.** A Kafka group has committed its topic's end in a transaction, and the log is trimmed past that commit. 100 more records come. A recovery from an old root log keeps them all, and sets the commit to 0.
A consumer with default settings is told that this is out of range, resets to the end, and gets none of them. It showed twice on real processes, also for a group with no transaction in the forgotten log.

**Cause, from reading the code.** `KeptCommits.lastKept` falls back to `Topic.base()`, and not to the partition's earliest kept offset. An idle group is hit because `keptRevision` stays 0 unless its bucket has a plain commit in the kept log.

**Fix to try.** Fall back to the earliest kept offset, or to a mark that `OffsetFetch` turns into it.

**Test.** `ForgottenTransactionsTest.aCommitNeverGoesBackBelowTheEarliestOffset`, which is expected to fail.
