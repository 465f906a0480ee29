# A restart of 20 s in a rolling upgrade trimmed the log

**Found by** an independent test of the operator's tools.

**How it showed.** Three nodes of 0.2 with `retention.bytes=30MiB` were upgraded in turn, and one was away for 20 s. If that was the first, and the log was at its limit, 30% of it was trimmed. If it was the last, and the log was at 70%, the next 4 MB trimmed up to a fifth.

**Cause.** In the second case a leader of this release filled the other brokers up to their limits after 5 s. Before format 3 those copies count, and the broker that returns deletes its own. In the first case a leader of 0.2 repaired with no regard for the limits, [as that release does](../retention/short-outage-trims-log.md).

**Fix.** Before format 3, a broker with a limit gets a copy of messages only for one that will not come back: it was struck off, or its broker is drained, or has been away for 30 s longer than `repair.delay`.

The first case has no fix in this release, since no process of it runs while the first node is away. The upgrade's steps now begin with raising `repair.delay`.

**Test.** `RepairInAnUpgradeTest.aShortOutageMovesNoCopiesToBrokersThatHaveRoomEither`.

**Cost.** With `retention.bytes`, repair begins 30 s later until the upgrade has ended.
