# On uneven links, publishers with their own connections waited longer in zones

**Fixed.** It cost only time.

**How it showed.** Nine simulated brokers in three zones have uneven links, which are half full in all. Publishers name their zone, and each has connections of its own. The ack p99 was 87 ms, where the test allows 60.

**Cause.** The slowest zone stores a copy of everything, so its links are 90% full. One of its brokers was [full outwards, and the other two inwards](../full-in-one-direction.md).

**Fix.** Publishers are told of a queue on the way out as longer, and writers follow delays more gently. The test now has 35 ms. Other seconds at that load have 35 to 53, and up to 83 with shared connections, so the margin is thin.

**Test.** `OwnZoneTest.alsoWithConnectionsOfThePublishersOwn`.
