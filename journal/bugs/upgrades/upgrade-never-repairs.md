# A broker that was lost during an upgrade was never repaired, so the upgrade could not end

**Found by** an independent test of the fixes.

**How it showed.** A cluster of 0.2 was at its `retention.bytes`, and one of four brokers never came back. Nine to twelve segments stayed on one copy. Repair waited for format 3, that for the node's removal, and the removal for repair.

**Cause.** Before format 3 the catalog trims for a copy beyond a broker's limit, so [the fix for short outages](../retention/short-outage-trims-log.md) never ordered one. At the limit no broker has room.

**Fix.** If no broker has room, repair goes beyond the limit for a copy that will not come back: one that was struck off, or whose broker is being drained or has been away for 30 s longer than `repair.delay`.

**Test.** `RepairInAnUpgradeTest`.

**Cost.** Until the upgrade has ended, such a repair trims the log to the limit, as in 0.2, and so does a restart that takes over 35 s by default. A lost broker's segments wait 30 s longer for their copies there. No format changes. [Copies within the limit](short-restart-in-upgrade-trims.md) now wait as long.
