# One broker on a folder of an earlier cluster stopped the whole log

**Found by** an independent test of the fixes to histories, on real processes.

**How it showed.** A broker joined an upgraded cluster with a folder that release 0.2 had written for an earlier one with the same
`cluster.id`. It reported a rollback, and nothing was ordered until an operator accepted a loss that had not happened.

**Cause.** A folder without a mark passed if none of its segments could be compared. Its unknown ids then counted as proof. The fix for
[a refusal that wore off](rollback-refusal-wears-off.md) had turned that node's refusal into a report.

**Fix.** Only a folder that is known to be this cluster's reports a rollback: by its mark, or by a first batch that equals another broker's
copy. Any other stops its own node, which names both possible causes.

**Test.** `ForeignFolderTest.anUnmarkedFolderWithUnknownSegmentsStopsOnlyItsOwnNode`.

**Cost.** A real rollback that only unmarked folders show, with no copy to compare, stops those brokers and not the log, as in 0.2. The check
compares up to eight more records.
