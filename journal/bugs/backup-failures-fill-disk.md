# Backups that keep failing fill their disk

**Fixed.** A backup first deletes what failed ones have left.

Suspected by an independent test of backups.

**Cause.** Files were deleted only after a success, which a full disk then prevented.

**Fix.** Files that the folder's manifest does not list go before the copying. They were never used again anyway.

**Test.** `BackupHoldsTest.backupsThatKeepFailingDoNotFillTheirDisk`.
