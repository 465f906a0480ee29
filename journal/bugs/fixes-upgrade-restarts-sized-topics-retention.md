# After the upgrade from 0.4, topics with only `retention.bytes` stop expiring for a whole `retention.time`

**Fixed.** An independent test of [an earlier fix](use-first-retention-empties-sized-topic.md) found it.

The log had always had `retention.time=60s`. A sized topic's message, 50 s old at the upgrade, stayed for 48 s after the log had trimmed it. No release had this bug.

**Cause.** The root began to count the time for which the setting had been on only with format 5.

**Fix.** The upgrade starts that count from the log's own clock, which runs only while the setting is on.

**Test.** `UnfinishedUpgradesTest.aSizedTopicKeepsTheAgeThatItsMessagesHadInFormat4`.

**Cost.** That clock also has earlier periods in which the setting was on. If 0.4 has just turned it on again, the old rule goes on for up to one period.
