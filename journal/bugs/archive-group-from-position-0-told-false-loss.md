# A group that replayed a compacted topic from position 0 could not resume

**Fixed.** Found by an independent test of the archive.

**How it showed.** It read three messages, restarted, and was told of a tombstone whose key it had never seen.

**Cause.** The marks that a server gave a reader stayed in that reader's memory.

**Fix.** Commits carry changed [marks](../accepted-losses.md).

**Test.** `DroppedTombstonesTest.aGroupThatReplaysFromPositionZeroCanRestartAfterEachMessage`.

**Cost.** A new request and record, `CommitPassing`, from format 5 on.
