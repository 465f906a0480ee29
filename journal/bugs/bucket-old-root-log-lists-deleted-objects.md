# After an accepted rollback, a compacted topic in a bucket cannot be read from its start or compacted, for good

**Fixed.** A recovery lists the objects that replaced the deleted ones.

Found by an independent test of object storage. The plan gave up no message, and readers then ended with "is missing".

**Cause.** A recovery looks only at segments.

**Fix.** Every plan takes [an inventory](../losses-as-ranges.md) of the bucket. After a root has gone back, a job does so first, and the status asks for a recovery if objects are missing.

**Test.** `ArchiveRollbackTest.aCompactedTopicInABucketCanBeReadAfterAnAcceptedRollback`, and `EachLossTest.eachObject`.

**Cost and limits.** A plan lists the whole bucket, and no job of the archive begins meanwhile.
