# `weft init --running` was accepted by a healthy cluster once its seeds no longer voted

**Found by** an independent test of the operator's tools, on real processes.

**How it showed** The three seeds were drained and given new disks in turn, and restarted. `init --running` then started a second log on
them, and two of them stopped again and again.

**Cause** The seeds had no log and knew no voter, though their own nodes had joined the cluster.

**Fix** A spare stores a roster (see [retired-voters-fork-the-log](retired-voters-fork-the-log.md)), which shows that the
cluster has formed and names its voters. A node that has joined refuses a new log, and tells its spare where the leader is. So the spare
gets its roster at once, also if its seeds lead nowhere.

**Looked at too** `init --config` on such a seed writes a first log. That is worse than its own roster or the other seeds', so it starts
nothing.

**Test** `VoterChangesTest.seedsThatHaveRetiredAndLostTheirDisksRefuseANewLog` and `aSpareWhoseSeedsHaveNoRootRoleStillLearnsWhoVotes`.

**Cost** To create a cluster again under the same id, the spares' folders must be empty too.
