# A forward step of the clock drops tombstones, and records under `min.compaction.lag.ms`, early

**Fixed.** An independent test of the archive found it. After a step of two hours, a Kafka group got none of 10 tombstones that should have stayed for an hour. Once the clock was set right, tombstones stopped aging for as long.

**Cause.** Both periods were measured by the highest time of day that the root had seen.

**Fix.** From format 5 they are measured by the leaders' running time: see [safe compaction](../safe-compaction.md).

**Tests.** `CompactionTest.aStepOfTheClockDropsNoTombstoneEarly`, and the two after it.

**Cost.** One small command of the root every five seconds while a topic is kept. Time in which the cluster is down does not count, and ages begin again at the end of the upgrade.
