# During an upgrade, a removal under an old leader or a dropped role still lowered retention

**Found by** an independent test of [the fix for removals in an upgrade](removal-in-upgrade-lowers-retention.md), on real processes.

**How it showed.** A cluster of 0.2 had `retention.time=7d` from one node's file, and the others said 10s. That node was removed through an upgraded node while the leader ran 0.2,
or was itself upgraded without its `root` role. Either way all 1,000 messages were deleted.

**Cause.** In format 2 every voter takes the others' value once a file no longer counts. Only an upgraded leader guarded against that, and only for removals.

**Fix.** Until format 3, an upgraded node sends the root no command that takes away the last file which gives a value. It asks for the list of settings, which release 0.2 has too.
If every other node with a say is listed as differing, it refuses a removal unless the leader can judge for itself. A node that has lost its say in such a value reports its file only in format 3,
where that lowers nothing. Its earlier file stands meanwhile.

**Why it is right.** A value falls only if all remaining files state another, and the list names exactly those files. It does not say what they state, so the node also holds back where they are higher or disagree.

**Test.** `RemovalInAnUpgradeTest.norThroughAnUpgradedNodeWhileAnOlderOneLeads` and `aRoleThatItDropsLowersNothing`.

**Cost.** One more command where files differ. Other changes in such a node's file wait for the upgrade's end. No code of this release sees a removal that goes through a node of 0.2 to a leader of 0.2,
and the check does not hold for a leader that is elected, or a file that is reported, between the question and the command.
