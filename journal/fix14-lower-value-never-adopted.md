# A lower value that comes with replaced nodes is not taken

**Found by** an independent test of [the fix for removals](removed-node-lowers-retention.md), on real processes.

**How it showed.** Brokers with `retention.bytes=1GB` were replaced by ones with 20MB. The cluster kept 1GB, also after they had all restarted. Release 0.2 takes 20MB.

**Cause.** A value falls only when a node's file has changed to it.

**Open.** The root gets the same commands in two histories. In one, new nodes have a lower value on purpose. In the other, the value was raised in the old nodes' files, and new nodes come from an image that still has
the earlier line. Any rule that takes the value deletes messages early in the second, for good, while a disk that fills in the first loses nothing.
`weft status` names the nodes whose files differ, and `weft admin settings` sets the value. The changelog has the step.

**Considered.** Taking it once every node has restarted would delete at some routine restart, perhaps months later. Taking it once every node is newer than the value would let a removal delete.

**Test.** `EarlyDeletionTest.aLowerLimitIsTakenOnceEveryBrokerHasRestartedWithIt` is expected to fail. `removingTheNodeWithTheLargestLimitDeletesNothing` shows the rule.
