# On a busy machine, `weft admin backup` often fails with "loop weft-backup was used from main"

**Fixed.** The backup begins on its loop.

Found by an independent test of the fixes of backups. 17 of 25 backups failed on four busy cores.

**Cause.** The first step was chained to a future that the loop had often completed already, and then ran on the caller's thread.

**Fix.** That step is always handed to the loop.

**Test.** `BackupTest.aBackupLeavesAllItsWorkToItsLoop`.
