# Nodes from an old image lowered retention after an upgrade

**Found by** an independent test of an attempt at [taking a lower value](../retention/lower-value-never-adopted.md), on real processes. Release 0.2 does the same.

**How it showed.** Retention was raised in the files under release 0.2. After the upgrade the nodes were replaced by ones from an image with the earlier line. That was taken, and the log was trimmed.

**Cause.** The attempt took a lower value that the root had never seen. The root of release 0.2 remembers none, so every earlier value counted as new.

**Fix.** The attempt was undone. A value falls only when a node's own line changes to it.

**Test.** `RemovalInAnUpgradeTest.norDoNodesFromAnOldImageThatReplaceAllOthersLater`.

**Cost.** The bug that the attempt had fixed is open again. It loses nothing.
