# Leads about backups and the object store

Suspicions from independent tests and from reading the code, and what became of each. Those about [recoveries](recoveries.md) have their own file.

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A late request revives a released hold | Fixed | [Its file](../bugs/backup-late-begin-revives-hold.md) |
| A restored cluster lists the original's hold | Fixed | [Its file](../bugs/backup-restored-cluster-lists-originals-hold.md) |
| A backup of a restored cluster that is still copying is refused | False for the command | `BackupCommand` waits. With the store paused for 20 s it waited, succeeded and restored whole. Only the root refuses, as a guard |
| A backup is refused during an upgrade with a bucket | Gone with rolling upgrades from 0.4 | [Its file](../bugs/backup-refused-in-upgrade-with-bucket.md) |
| Backup and restore print the disks' start as the log's | Fixed | [Its file](../bugs/backup-prints-local-start.md) |
| Backups that keep failing fill their disk | Fixed | [Its file](../bugs/backup-failures-fill-disk.md) |
| A trim during a backup also takes the folder's earlier one | Already fixed | `BackupHoldsTest.aTrimAndADeletionDuringABackupAreNotInIt` |
| Expiry, deleting a kept topic or ending its settings frees a backup's objects | Already fixed | All go through `ManifestHead.free`. `BackupHoldsTest.aTrimAndADeletionAfterABackupLeaveItsObjects` |
| The original's trims take a restored cluster's files and pages | Already fixed | `BackupHoldsTest.aRestoredClusterCopiesTheManifestsPagesToo` |
| Releasing one backup takes the files of a cluster that was restored from another | Already fixed | `BackupHoldsTest.releasingAReplacedBackupLeavesTheLaterOnesOfThatDay` |
| `weft restore` checks neither `archive.url` nor the objects | True, and nothing is lost by it | The root keeps its URL once it has objects, and the status asks for an archiver with it. The status names a missing file, and readers are told |
| A recovery's plan can run on the caller's thread, as a backup did | False | Each of its steps in `Admin` goes through `Weft.start`, which hands it to the loop |
| A clock that was ahead puts off sweeps | Fixed | [Its file](../bugs/bucket-clock-step-puts-off-sweeps.md) |
| Tombstones age by that clock too | Already fixed | They age by `TidyClock` |
| The original deletes what a copy lists | Fixed | [Its file](../bugs/bucket-original-deletes-copys-files.md) |
| A copy deletes what an idle original lists, or what its running jobs went on to list | Fixed | [Its file](../bugs/bucket-unnoticed-copy-deletes-objects.md) |
| A copy or a rolled-back root overwrites, tidies and sweeps | Already fixed | `SharedBucketTest` |
| Objects from before a recovery of segments, or an accepted rollback, are never deleted | Already fixed | `Ownership.onLeased` treats every new history alike |
| A node with a wrong endpoint says that files are missing | Fixed | [Its file](../bugs/bucket-wrong-endpoint-says-missing.md) |
| A recovery that such a node plans gives them up | False | `ArchiveSalvage.study` verifies the store first |
| An archive without its oldest files stops | Already fixed | `StoreFaultsTest.theArchiveGoesOnWithoutItsOldestFiles` |
| Until a file is stored, one node without `archive.url` turns the bucket off | Fixed | [Its file](../bugs/bucket-one-node-turns-store-off.md) |
| An archiver that cannot reach the store keeps getting jobs | Fixed | [Its file](../bugs/bucket-cut-off-archiver-keeps-jobs.md) |
| One such node stops searches by time, lags and copies of kept topics | Fixed | All read through `ArchiveServer`, whose objects are [relayed](../store-away.md) |
| While the store is away, a trim names no group | Fixed | `StoreFaultsTest.aTrimInAStoreThatIsAwayStillNamesWhatAGroupMayLose` |
| A new Kafka group then gets no earliest offset, even of topics on the brokers | Fixed for Java, and not settled for other clients | [Its file](../bugs/bucket-away-stalls-kafkas-other-partitions.md) |
| One object that cannot be deleted stops the archive | Fixed | [Its file](../bugs/bucket-undeletable-object-stops-sweeps.md) |
| A full batch of such objects still stops it | Fixed | The same file |
| After an outage, a Kafka replay stalls if the store is slower than `ArchivePatience`'s brief tries | False | A try's read goes on, and the next try finds it in the cache. `KafkaArchiveFaultsTest.aReplayGoesOnSoonAfterASlowStoreIsBack`. If other readers empty the cache within 5 s, the full wait of each minute ends it |
| Objects from before a recovery stay until `weft admin release` | True, and kept | A root that went back may have forgotten a backup's hold. Snapshots of a running cluster's devices need a recovery of segments, and nothing else may show that they are a copy |
| Amazon's directory buckets cannot be swept | Not settled, since none was at hand | Amazon's reference says that they lack `StartAfter`, which surveys need too |
| An upload of over 120 s always fails, also in tidying | Already fixed | All go through `Job.upload`. `StoreFaultsTest.anUploadMayTakeMinutes` |
| Uploads of ended jobs pile up on a slow link | Already fixed | A slow upload no longer ends its job. One whose job is fenced still runs to its end |
| A store that hangs can take over half a minute to show in the status | Fixed | `RetryingStore` repeated a request that had failed just short of its 10 s. `ArchiveTest.aStoreThatHangsShowsInTheStatusWithinHalfAMinute` |
| An upload that outlasts its job stays | Already fixed | `StoreFaultsTest.anUploadThatLandsLongAfterItsJobWasFencedIsDeleted` |
| The SDK lacks what web identity and roles need | Already fixed | `weft-node/pom.xml` has `sts`, `sso` and `ssooidc`. It was not run against Amazon |
| A start takes longer for a longer log | Not settled | It is a matter of speed |
| A restore writes a copy's header before it syncs the bytes | True, and harmless | `DiskStore.FileImport.finish` syncs both before it seals the copy, and before the restore reports success |
