# The command that a refused removal named erased the brokers' own limits

**Found by** an independent test of [the fix for removals in an upgrade](../upgrades/removal-in-upgrade-lowers-retention.md), on real processes.

**How it showed.** Three brokers had `retention.bytes=20MB`, and a dead one 1GB. Its removal was refused with the advice to set `retention.bytes=1GB`. That gave the small brokers 1GB, and their disks filled.

**Cause.** A limit for all brokers ends those for single ones.

**Fix.** Where brokers have limits of their own, the advice sets one of those to the value that it has. That changes no limit, and makes the files no longer count for any, in release 0.2 too.

**Test.** `RemovalInAnUpgradeTest.theAdviceKeepsEachBrokersOwnLimit`.

**Cost.** None.
