# A backup that is made during an upgrade says that its files are held, and a trim then deletes them

**Fixed.** With an object store, the backup is refused until the upgrade has ended.

Found by an independent test of the fixes of backups. It restored 0 of 100 messages.

**Cause.** Holds need format 5, and the command went on without one.

**Fix.** It goes on without a hold only if it copies all that it needs.

**Test.** `BackupHoldsTest.duringAnUpgradeOnlyABackupThatNeedsNoHoldIsMade`.

**Cost and limits.** Until then only the command of 0.4 can back such a cluster up, with that release's weaker promise.

That test went in 0.6, [which serves no cluster of format 4](../refusing-0.3-and-0.4.md).
