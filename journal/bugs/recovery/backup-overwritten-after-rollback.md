# A backup of a cluster that had been rolled back destroyed the good backup

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The log was stopped for a rollback, and a timer ran `weft admin backup` on the usual folder. It succeeded, and deleted 8,000 of the folder's 10,000 messages.

**Cause.** A backup compared only the history, which a rollback keeps.

**Fix.** The root refuses a backup while the log is stopped for a rollback. If nobody has found the rollback, the folder is the witness: a log that ends before its backup is refused.

**Test.** `RecentRollbackTest.noBackupIsTakenOfAStoppedLog` and `aBackupIsNotReplacedByOneOfAShorterLog`.

**Cost.** None. A log that has grown past the backup's end again, with no node having found its rollback, is backed up as it is.
