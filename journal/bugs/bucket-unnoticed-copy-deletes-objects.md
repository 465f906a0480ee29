# A copy of an idle cluster's folders can delete that cluster's objects

**Fixed.** A cluster that starts in other folders, or at other addresses, holds what it lists.

Found by reading the code. Such a copy deleted the shared objects as it trimmed or compacted. After two minutes it also deleted those of jobs that were running when it was taken.

**Cause.** A copy was noticed only by files that the original had stored since. Even then, releasing a backup's hold in the copy deleted what the original held for that backup.

**Fix.** The root records [where each voter runs](../shared-bucket.md#a-copy-that-the-bucket-does-not-show). The files of jobs that a stop of all voters interrupted stay until the log is trimmed past them.
The hold for a copy also takes what older holds let go.

**Test.** `SharedBucketTest.neitherAnIdleClusterNorACopyOfItsFoldersDeletesWhatTheOtherLists`, `aCopyLeavesTheObjectsOfAJobThatWasRunningWhenItWasTaken`, `aCopyThatReleasesTheOriginalsBackupLeavesItsObjects`,
and `weft-testing/system/backups.py` on real folders.

**Cost.** A cluster that has moved while it was stopped looks the same, and keeps its older objects until `weft admin release`. A crash of all voters leaves a few files for as long as the log's retention.
