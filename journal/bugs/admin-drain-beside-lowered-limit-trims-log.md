# A limit for one broker deleted most of the log if another was being drained

**Fixed.** An independent test of the operator's tools found it: up to 81,920 of 100,000 messages went, though two new brokers had no limit.

**Cause.** Moves wait for a drain, and an excess that had not fallen for a minute was trimmed.

**Fix.** [No time limits the wait](../excess.md).

**Tests.** `ExcessTest.theMovesWaitForADrain`. A case in `RebalancingTest` and one in `ClusterSettingsTest` asked for the trim after that minute. The first now asks that all is moved, and the second has no broker with room.

**Cost.** The broker stays over its limit until the drain and the moves have ended.
