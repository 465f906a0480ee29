# A cluster that has stopped for a rollback overwrites the only copy of newer messages in its bucket

**Fixed.** Names never repeat, and a root that is known to be rolled back runs no job.

Found by an independent test of crashes. With the latest disks back, 139 of 3,080 messages could be read.

**Cause.** The old root leased the same generations again, and so wrote the same names.

**Fix.** Each job has a random part in its names. No job is leased while a rollback is known. Before that, a survey keeps the old root from deleting. See [A shared bucket](../shared-bucket.md).

**Test.** `SharedBucketTest.aRootThatIsKnownToBeRolledBackLeavesTheBucketAlone`.

**Cost and limits.** One listing for each leader, before its first job.
