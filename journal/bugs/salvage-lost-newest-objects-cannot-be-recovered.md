# If the bucket has lost its newest objects, `recover` says that there is nothing to recover

**Fixed.** The plan covers them, or fails with the reason.

Found by an independent test of the archive's recovery. The archive stayed stuck, though the broker had every message.

**Cause.** Those objects are how a node knows the cluster's store, so the plan took it for another, and dropped that error.

**Fix.** The store counts as the cluster's if it has any object of that history, or if every archiver misses those objects too.

**Test.** `ArchiveLossTest.whatTheBrokersHaveIsCopiedAgainIntoAnEmptiedStore`.

**Cost and limits.** If all archivers are given one wrong endpoint, a plan lists every object as lost.
