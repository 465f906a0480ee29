# A lower value that comes with replaced nodes is not taken

**Found by** an independent test of [the fix for removals](removed-node-lowers-retention.md), on real processes.

**How it showed.** Brokers with `retention.bytes=1GB` were replaced by ones with 20MB. The cluster kept 1GB, also after they had all restarted. Release 0.2 takes 20MB.

**Cause.** A value falls only when a node's file has changed to it.

**Why no rule helps.** The root gets the same commands in two histories. In one, new nodes have a lower value on purpose. In the other, the value was raised in the old nodes' files, and new nodes come from an image that still has
the earlier line. Any rule that takes the value deletes messages early in the second, for good, while a disk that fills in the first loses nothing.

**Fix.** The fault was that settings had two sources, so that nobody could tell when an edit of a file would count. From format 4 on it never does: files seed a cluster,
and then only `weft admin settings` changes a value. That command and the node's log name each file that differs. The rules by which files changed a value
stay in `LegacyFileRules`, for old entries and for voters of 0.3.

**Cost.** Whoever changed a value by editing every file must use the command. That includes raising retention, so the changelog has the step.

**Considered.** Taking it once every node has restarted would delete at some routine restart, perhaps months later. Taking it once every node is newer than the value would let a removal delete.

**Tried and undone.** The root remembered the values that files had given, and took a lower one that all files agreed on if it had never been overruled
([the patch](../../alternatives/adopt-new-lower-value.patch)). An independent test then had it delete the log early in two ways: after [a dropped role](dropped-role-lowers-retention-for-good.md),
and with [an old image](../upgrades/old-image-lowers-retention-after-upgrade.md). Release 0.2 kept no earlier values, so the second cannot be told from this bug's own case.

**Test.** `ClusterSettingsTest.filesChangeNothingOnceTheLogHasAMessage`, and `EarlyDeletionTest.norDoBrokersThatComeWithALowerLimitButTheyAreNamed`.
