# Data of 0.1 on full disks elected no leader, so it could not be read

**Fixed.** An independent test of upgrades found it.

**How it showed.** Three stopped nodes of 0.1 started on full disks. After 45 s status still said "node 1 waits for its disk".

**Cause.** A voter writes a new log into its spare before it runs. Release 0.1 reserved no room there.

**Fix.** A starting voter with no room for a new log appends its term, and any entries that it lacks, to the old one. It takes snapshots again once there is room. One that has fallen behind the others' snapshots still waits for room. Cutting the old log's unused end would be simpler, but another program could take the space.

**Tests.** `FullDisksOfTheFirstReleaseTest`.

**Cost.** The old log has room for about 1,000 syncs. Release 0.1 did not fill its records to a block's end, so the first append rewrites a synced block, as every append of 0.1 did.
