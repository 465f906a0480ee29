# During an upgrade from 0.4, this release's command does not back up a cluster that has an object store

**Gone in 0.6,** [which runs beside no node of 0.4](../refusing-0.3-and-0.4.md). It was refused until the upgrade had ended.

It is the price of [an earlier fix](fixes-backup-in-upgrade-not-held.md). The command of 0.4 works meanwhile, but a trim deletes what its backup refers to.

**Cause.** Until the upgrade ends, a voter of 0.4 may lead at any time, and deletes a trimmed object whatever a backup needs. It would not do for upgraded leaders to put off sweeps, since one failover would then cost the backup.

**What a fix needs.** The backup would have to copy the objects, and the restore to put them back. A large archive does not fit into a folder.
No command of format 4 stops an old leader's sweeps. An upgraded archiver could sit on the sweep's lease, but loses it when it restarts. To go on without a hold would trade this refusal for a loss that nobody is told of.

**Test.** `BackupHoldsTest.duringAnUpgradeAClusterIsBackedUp`, from 0.5.
