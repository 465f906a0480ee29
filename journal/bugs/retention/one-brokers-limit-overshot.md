# One broker's own `retention.bytes` was passed five times over, and then the whole log was trimmed

**Found by** an independent test of the admin's commands.

**How it showed.** With `retention.bytes.3=40MB`, broker 3 came to hold about 200 MB. When the segments closed, the log kept little or nothing.

**Cause.** A writer sized its segments by the limit of its own node. The others wrote segments of 128 MiB onto the small broker.

**Fix.** `StoreSettings.mostSegmentBytes` takes the smallest limit of any broker. In the same case the broker now held 56 MB at most, with its journal, and the log kept 38 MB.

**Test.** `EarlyDeletionTest.oneBrokersLimitIsKeptAndSoIsTheRestOfTheLog`.

**Cost.** Large brokers write smaller segments too. They do not hold more of them than if all had that limit, since the smallest limit trims the one log.

**Tried and failed.** The first test had three brokers, and passed without the fix. With two, each holds every segment, and it fails.
