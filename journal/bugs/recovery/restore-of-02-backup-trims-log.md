# Repair trimmed a restored backup of 0.2 when one broker started late

**Found by** an independent test of the operator's tools.

**How it showed.** Four nodes with `retention.bytes` were restored from a backup of release 0.2, and one started 45 s after the others. Repair copied its segments, and trimmed 2,540 to 3,952 of 20,000 messages. Nothing was published.

**Cause.** The restored root stayed in format 2 until every member had been seen to run this release. In that format repair makes room by trimming.

**Fix.** One release restores all nodes, and only this one can run a root that it has restored. So a member that has not joined since the restore does not hold up the new format.

**Test.** `BackupTest.aBrokerThatStartsLateCostsNoMessage`.

**Cost.** A node of such a cluster that is started with release 0.2 is refused sooner. A rolling upgrade still has the limit, since its voters of 0.2 must apply every command alike.
