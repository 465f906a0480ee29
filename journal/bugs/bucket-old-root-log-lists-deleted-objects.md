# After an accepted rollback, a compacted topic in a bucket cannot be read from its start or compacted, for good

**Open.** The old root lists objects that have been swept, and no plan names them.

Found by an independent test of object storage. The plan gave up no message, and readers then ended with "is missing".

**Cause.** A recovery looks only at segments.

**What a fix needs.** An inventory of the bucket in the plan, which takes the replacements where they exist and gives up the rest.

**Test.** `ArchiveRollbackTest.aCompactedTopicInABucketCanBeReadAfterAnAcceptedRollback`, which is expected to fail.
