# A clone of an idle cluster's whole machines, at the same addresses, can delete that cluster's objects

**Open.** It is noticed only if the original has begun to store a file since the snapshots were taken.

It is what remains of [an unnoticed copy](bucket-unnoticed-copy-deletes-objects.md). The clone deletes the shared objects as it trims or compacts.

**Cause.** Its disks, inodes, addresses and bucket are exactly those of a cluster that has crashed, which must delete these objects.

**What a fix needs.** None is possible while the original is stopped. A running one would have to write to the bucket, or list it, every few seconds even while idle,
and every start of all voters would have to wait for that before it deletes. That has not been built.

**What to do.** Give a clone no access to the bucket

**Test.** `SharedBucketTest.aCloneOfAnIdleClustersMachinesDeletesNothingThatItLists`, which is expected to fail.
