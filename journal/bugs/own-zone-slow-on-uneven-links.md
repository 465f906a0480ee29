# On uneven links, publishers with their own connections wait longer in zones

**Open.** It costs only time.

**How it shows.** Nine simulated brokers in three zones have uneven links, which are half full in all. Publishers name their zone, and each has connections of its own. The ack p99 is 87 ms, where the test allows 60.

**Cause.** Not traced. The slowest zone stores a copy of everything, so its links are far more than half full.

**Test.** `OwnZoneTest.alsoWithConnectionsOfThePublishersOwn`, which is expected to fail. The case passed when it was written. It then failed, and was changed to even links, which hid this. Both forms are kept now.
