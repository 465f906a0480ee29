# A restored cluster loses its archive's files a week after the backup, when the original deletes them

**Fixed.** A restored cluster copies the original's objects.

Found by an independent test of object storage. A cluster that was restored beside the original had 100 keys, and none a week later.

**Cause.** It went on listing the original's objects, which that one deleted after its hold.

**Fix.** `Adoption` lists a copy in place of each. The original [holds](../backup-holds.md) them meanwhile. Clusters that 0.4 restored do this after their upgrade.

**Test.** `BackupHoldsTest.aRestoredClusterComesToNeedNoneOfTheOriginalsObjects` and `aRestoredClusterCopiesTheManifestsPagesToo`.

**Cost and limits.** A restore stores the bucket's live bytes a second time, and reads them three times.
