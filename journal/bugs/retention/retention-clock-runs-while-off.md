# Messages aged while `retention.time` was off

**Found by** an independent test of the admin's commands.

**How it showed.** `retention.time=40s` was on for a few seconds, off for 45 s, and then on again. All 1,000 messages went within 3 s.
A trim by size before the first `retention.time` had the same effect.

**Cause.** The leader advanced the log's clock by all the time since it took the lead, whether or not the setting was on.

**Fix.** `Trimmer` adds up only the ticks at both ends of which the setting is on. A tick counts for a second at most, because the test
for this also showed that messages aged while the whole cluster was paused. The root's commands are unchanged, so this holds under any leader of this release.

**Test.** `EarlyDeletionTest.messagesDoNotAgeWhileRetentionTimeIsOff`, `norFromATrimBySize` and `norWhileTheClusterIsPaused`.

**Cost.** A leader that stalls for over a second trims that much later.
