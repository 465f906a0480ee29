# A copy of an idle cluster's folders can delete that cluster's objects

**Open.** A copy is noticed only if the original has begun to store a file since it was taken.

Found by reading the code. Such a copy deletes the shared objects as it trims or compacts. After two minutes it also deletes those of jobs that were running when it was taken.

**Cause.** The copy's disks and the bucket are then exactly those of a cluster that has crashed and moved, which must delete these objects.

**What a fix needs.** No rule can tell the two apart while the original is stopped. A running one would have to write to the bucket every few seconds, even while idle: see [the options](../shared-bucket.md). That has not been built.

**Test.** `SharedBucketTest.aCopyLeavesTheObjectsOfAJobThatWasRunningWhenItWasTaken`, which is expected to fail.
