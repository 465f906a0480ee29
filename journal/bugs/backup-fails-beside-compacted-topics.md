# A backup to a slow disk does not end within minutes while many compacted topics are in use

**Fixed.** A backup copies one snapshot, once.

Found by an independent test of backup and recovery. Beside 400 busy compacted topics, a backup that takes 17 s had not ended after 230 s.

**Cause.** One file that compaction had replaced voided a whole round.

**Fix.** The backup [holds](../backup-holds.md) its segments.

**Test.** `BackupHoldsTest.compactionDoesNotMakeABackupBeginAgain`.
