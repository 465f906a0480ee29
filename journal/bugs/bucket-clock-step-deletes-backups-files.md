# A leader's clock that is a week ahead for three seconds deletes the objects of a fresh backup

**Fixed.** Holds do not go by the time of day.

Found by an independent test of object storage. After a step of eight days, a backup that was a minute old restored 0 of 100 keys.

**Cause.** The hold ended seven days after the backup by the leader's clock.

**Fix.** Backups have [holds](../backup-holds.md) with no end. Those of replaced backups age by the hours for which a leader has run.

**Test.** `BackupHoldsTest.aStepOfTheClocksLeavesABackupsObjects`. An older test stepped the clocks and expected the deletion. `theObjectsOfReplacedBackupsGoAfterAWeekOfRunning` replaces it.
