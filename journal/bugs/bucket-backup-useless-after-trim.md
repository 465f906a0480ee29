# With an object store, a trim after a backup deletes the backup's messages

**Fixed.** No object is deleted while a backup holds it.

Found by an independent test of object storage. After a backup and a trim, the restored cluster had 0 of 100 messages.

**Cause.** Of two ways to free a file, only that for replaced files heeded the backup's hold.

**Fix.** Every object is freed through `ManifestHead.free`, which heeds [holds](../backup-holds.md).

**Test.** `BackupHoldsTest.aTrimAndADeletionAfterABackupLeaveItsObjects`.

**Cost and limits.** A backup keeps its objects until it is released, or for a week after it was replaced.
