# A lower value that comes with replaced nodes is not taken

**Found by** an independent test of [the fix for removals](removed-node-lowers-retention.md), on real processes.

**How it showed.** Brokers with `retention.bytes=1GB` were replaced by ones with 20MB. The cluster kept 1GB, also after they had all restarted. Release 0.2 takes 20MB.

**Cause.** A value falls only when a node's file has changed to it.

**Open.** The root gets the same commands in two histories. In one, new nodes have a lower value on purpose. In the other, the value was raised in the old nodes' files, and new nodes come from an image that still has
the earlier line. Any rule that takes the value deletes messages early in the second, for good, while a disk that fills in the first loses nothing.
`weft status` names the nodes whose files differ, and `weft admin settings` sets the value. The changelog has the step.

**Considered.** Taking it once every node has restarted would delete at some routine restart, perhaps months later. Taking it once every node is newer than the value would let a removal delete.

**Tried and undone.** The root remembered the values that files had given, and took a lower one that all files agreed on if it had never been overruled
([the patch](alternatives/adopt-new-lower-value.patch)). An independent test then had it delete the log early in two ways: after [a dropped role](fix22-dropped-role-lowers-retention-for-good.md),
and with [an old image](fix22-old-image-lowers-retention-after-upgrade.md). Release 0.2 kept no earlier values, so the second cannot be told from this bug's own case.

**Test.** `EarlyDeletionTest.aLowerLimitIsTakenOnceEveryBrokerHasRestartedWithIt` is expected to fail. `removingTheNodeWithTheLargestLimitDeletesNothing` shows the rule.
