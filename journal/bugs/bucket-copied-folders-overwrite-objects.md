# A second cluster started from copies of the data folders overwrites the first one's objects

**Fixed.** A copy writes under other names, and deletes nothing that it shares once it has seen the other's objects.

Found by an independent test of object storage. After a copy had run, the first cluster gave 1 of 101 messages.

**Cause.** Names had only the history and the generation, which both share.

**Fix.** See [A shared bucket](../shared-bucket.md).

**Test.** `SharedBucketTest.aCopyOfTheClusterNeitherOverwritesNorDeletesItsObjects`.

**Cost and limits.** The cluster that is ahead does not notice the other, and goes on deleting what it no longer needs.
