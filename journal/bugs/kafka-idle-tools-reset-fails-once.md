# A reset by librdkafka's admin client can fail once if its connection has been idle since before the group's last commit

**Open.** It is the cost of [leaving idle connections open](retest-emptied-group-ends-idle-kcat.md). Release 0.4 does not have it.

**Cause.** On that connection, a timely reset and [a late one](kafka-late-reset-by-librdkafka-undoes-commits.md) are the same bytes. Both are refused, and this client does not try again.

**What failed.** Closing idle connections beforehand also hit producers and standalone consumers.
[The rule for topics](../kafka-late-changes.md) would refuse only a reset that has been repeated. A late one that was not would then undo members' commits, or skip records, which is worse than a failed call.
`aSilentToolsResetPassesOnItsNextConnection` stages that late reset, and the coordinator sees the same in both tests.

**What to do.** Repeat the reset.

**Test.** `KafkaResetsTest.aSilentToolsTimelyResetPassesAtOnce` is expected to fail.
