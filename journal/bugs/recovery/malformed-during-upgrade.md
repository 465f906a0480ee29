# A backup failed with "malformed frame" while a node of 0.1 led the root

**Found by** a report of the error. It was then shown on real processes.

**How it showed.** `weft admin backup` and `weft admin recover`, asked of an upgraded node, failed with "malformed frame: this service does not know that REQUEST frame".
Asked of a node of 0.1 itself, the backup already said to upgrade.

**Cause.** The node passed the question on to a leader that did not know it. That closed the connection, which the node's other calls to the root share.

**Fix.** An admin's question is passed on only if the cluster has the format of the release that brought it. Otherwise the answer is to upgrade. A leader of this release refused both before format 2 anyway.

**Test.** `UpgradeStepsTest.aBackupIsNotPassedOnToALeaderOfFormat1`.

**Cost.** None.
