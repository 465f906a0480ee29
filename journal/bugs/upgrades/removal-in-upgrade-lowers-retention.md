# Removing a dead node to end an upgrade lowered retention, and deleted the log

**Found by** an independent test of [the fix for removals](../retention/removed-node-lowers-retention.md), on real processes.

**How it showed.** A cluster of 0.2 had `retention.time=7d` from one node's file, and the others said 10s. That node died, the rest were upgraded, and removing it deleted all 1,000 messages.

**Cause.** The rule that a removal lowers nothing waits for format 3, since all voters must apply a command alike. The removal that lets format 3 begin is applied before it.

**Fix.** Before format 3 the leader refuses such a removal, and names the command that chooses the value. Under a leader of 0.2, [an upgraded node does](removal-in-upgrade-still-lowers-retention.md).

**Test.** `RemovalInAnUpgradeTest`.

**Cost.** One more command, in a cluster whose files differ.
