# A clone of an idle cluster's whole machines, at the same addresses, can delete that cluster's objects

**Open.** It is noticed only if the original has begun to store a file since the snapshots were taken.

It is what remains of [an unnoticed copy](bucket-unnoticed-copy-deletes-objects.md). The clone deletes the shared objects as it trims or compacts.

**Cause.** Its disks, inodes, addresses and bucket are exactly those of a cluster that has crashed, which must delete these objects.

**What a fix needs.** None is possible if the original has not run since the snapshots. A running one has to write to the bucket even while idle.

**What was tried.** In [idle-pulses.patch](../alternatives/idle-pulses.patch), a cluster that lists objects leases a job after 20 s without a copy, which stores a small object and frees the last one.
The clone's first survey finds that, and takes its hold. Nothing waits, so a clone that starts within 20 s of its snapshot is still missed. An idle cluster pays about three requests in 20 s.

With it the test below passes, and so do `SharedBucketTest`, `BackupHoldsTest`, `AdoptionTest`, `ArchiveTest`, `ArchiveLossTest` and `StoreFaultsTest`. So the attempt has not failed.
It is not in the product, because it changes the timing of every cluster with a store, and the simulations, the tests of rollbacks and a real store have not run with it.

**What to do.** Give a clone no access to the bucket

**Test.** `SharedBucketTest.aCloneOfAnIdleClustersMachinesDeletesNothingThatItLists`, which is expected to fail.
