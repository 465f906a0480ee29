# After a zone was lost with the leader, a shard there stood for two more pings

**Fixed.** Nothing was lost.

**How it showed.** A seeded simulation test, `FleetTest.aLostZoneWithTheLeaderStallsNoPublisherFor600Ms`, took 685 ms after a shift of timing. Three other seeds took about 330.

**Cause.** The new leader's first round of verdicts had four nodes of that zone, but not the shard's owner. It moved that shard 125 ms after its election, and the backlog then took 350 ms.

**Fix.** Once another node of the last leader's rack has died, an owner there that has never answered the new leader is relieved at once. That seed now takes 555 ms.

**Test.** The same, unchanged.

**Cost.** A running owner may lose its shards if the leader and a third node of its rack die together.
