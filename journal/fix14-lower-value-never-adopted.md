# A lower value that came with replaced nodes was not taken

**Found by** an independent test of [the fix for removals](removed-node-lowers-retention.md), on real processes.

**How it showed.** Brokers with `retention.bytes=1GB` were replaced by ones with 20MB. The cluster kept 1GB, also after they had all restarted. Release 0.2 takes 20MB.

**Cause.** A value fell only when a node's file had changed to it. The root kept no earlier values, so it could not tell a new one from a line that had been overruled.

**Fix.** The root remembers the values that files have given (`SeenValues`). It takes one that all files agree on if that is *new*: no file gave it until the cluster's value was last chosen.
That is the promised rule, "all of those nodes have started with the same new value". A line that lost to a larger one, or that the cluster was raised from, is not new.
So neither the removal of the node with the largest value nor nodes from an old image delete anything.

**Considered.** Taking a value once every node has restarted would delete at some routine restart or crash, perhaps months later.

**Test.** `EarlyDeletionTest.aLowerLimitIsTakenOnceEveryBrokerHasRestartedWithIt` and `aBrokerThatReplacesTheOnlyOneLowersTheLimitOnlyToANewValue`. `removingTheNodeWithTheLargestLimitDeletesNothing` still passes.

**Cost.** Going back to an earlier value takes an edit or `weft admin settings`. In format 3 the root's snapshot has the values, up to 4,096, beyond which none is new.
Values that had left all files before the upgrade ended are not known, and count as new, as in release 0.2.
