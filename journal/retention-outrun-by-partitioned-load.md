# With a Kafka listener, a heavy load can outrun retention

**Found by** a review of [the fix for retention that stopped under load](clients2-retention-stops-under-load.md).

**How it showed.** In the simulator, a partitioned topic grew twice as fast as the root's leader could read it. With `retention.time=1s`, 16 of 20 s were still kept. Status said ready.
Release 0.2 trims on time, and leaves consumers untold.

**Cause.** A trim waits until it knows what each partition loses. Where the brokers' notes overflow, one node must read the log for that.

**Open.** No fix has been built. Publishers could be held back while retention is behind, or the brokers could share the reading. Status should say that it is behind.

**Test.** `TrimProgressTest.retentionKeepsUpThoughTheLogGrowsFasterThanTheLeaderReads`, which is expected to fail.
