# After a recovery that moved the brokers' start, a later restart stopped the log

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** A recovery began the brokers' disks after batches that the bucket had. After a snapshot and a plain restart, the status said that a segment had lost all its copies.

**Cause.** The topic index released its old samples before the start had moved, so the catalog kept their segments. A root that loaded a snapshot worked the floor out anew, and brokers deleted what the catalog still listed.

**Fix.** The index releases them when the start moves.

**Test.** `RecoveredIndexTest.afterARecoveryThatMovesTheBrokersStartRestartsLoseNoSegment`.
