# Releasing one replaced backup's hold also ends those of the others that were replaced that day

**Fixed.** Holds that are joined get a new id. No release had this bug.

Found by an independent test of the fixes of backups. After the first of three backups was released, a copy of the second restored 0 of 100 messages.

**Cause.** A day's holds were joined under the id of the oldest.

**Fix.** An id never comes to stand for more backups than it did when it was shown.

**Test.** `BackupHoldsTest.releasingAReplacedBackupLeavesTheLaterOnesOfThatDay`.
