# After a recovery, the objects written before it are never deleted

**Fixed.** They go once an operator has released the hold that a recovery leaves.

Found by an independent test of object storage. After a recovery and a trim of the whole log, both objects stayed, and nothing listed them.

**Cause.** Sweeps deleted only names of the present history, and forgot the others.

**Fix.** The root remembers the histories in which it has written. A recovered cluster may be a copy of one that goes on, or have forgotten a backup, so it holds the older objects, and the status says so. See [A shared bucket](../shared-bucket.md).

**Test.** `SharedBucketTest.objectsFromBeforeARecoveryGoOnceAnOperatorHasReleasedThem`.

**Cost and limits.** It takes `weft admin release`. Objects from before a recovery under 0.4 still stay.
