# A backup of a freshly restored cluster loses its archive, although it has a hold

**Fixed.** A restored cluster is backed up only once it has copied the original's objects.

Found by an independent test of the fixes of backups. Such a backup restored 0 of 100 messages after the original had trimmed.

**Cause.** It listed the original's objects, which the restored cluster cannot hold.

**Fix.** The root gives no snapshot until the copying has ended, and `weft admin backup` waits for that.

**Test.** `BackupHoldsTest.aRestoredClusterIsNotBackedUpWhileItListsTheOriginalsObjects`.

**Cost and limits.** A large restored archive cannot be backed up for as long as it is being copied.
