# A trim and a deletion that come while a backup runs are in the backup, which reports success

**Fixed.** A backup takes one snapshot, and brokers keep its segments until it has copied them.

Found by an independent test of backup and recovery. A topic was deleted and the log trimmed while a backup ran. The backup succeeded, and restored 0 of 60,000 messages.

**Cause.** `Backup` took any deleted segment for retention, and went round again with a later snapshot.

**Fix.** The rounds are gone, and the backup [holds](../backup-holds.md) its segments. It also checks the earlier backup after the snapshot and no longer before, since that check can take hours.

**Test.** `BackupHoldsTest.aTrimAndADeletionDuringABackupAreNotInIt`.

**Cost and limits.** Brokers pass `retention.bytes` by what a backup has yet to copy. Until an upgrade has ended there are no holds, and a backup that a deletion overtakes fails.
