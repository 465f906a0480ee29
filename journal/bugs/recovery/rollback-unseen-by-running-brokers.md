# A rollback of a few minutes was not found, and positions were given again

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The voters' folders were copied while they ran, 120 more messages were acknowledged, and the voters were started on the copies. The brokers ran throughout. Status said "ready", and
positions 600 to 719 were acknowledged again in the same history.

**Cause.** A rollback showed only in the view's version and in segments' ids. Ordering messages changes neither while the same segments stay open, which can be ten minutes.

**Fix.** The leader sets a fact, `NotedEpoch`, in each second in which the log grew. A node that runs then has a view that the old disks lack, which it already knew to report. A broker also keeps the last such view
as the name of a file, so it can tell after a restart.

**Test.** `RecentRollbackTest.brokersThatRanThroughItStopTheLog`, `brokersThatWereDownStopTheLogAndCutNothing` and `theLossCanBeAccepted`.

**Cost.** While messages flow: one change of the view a second, and on each broker one rename, with no sync. A rollback of the last second before the voters stopped still goes unseen.

**Tried and failed.** Weighed and not built: each broker asks a new leader for the log's end and compares it with what it has acknowledged. The root may have given those positions again before the answer.
