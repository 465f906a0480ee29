# While the store is away, one idle group makes `groups list` fail and takes every group's lag out of the metrics

**Fixed.** A group that only the store could count gets a bound.

Found by an independent test of object storage. `groups list` failed, and the metrics had no lag.

**Cause.** `BacklogCounter` asked the index one question for all, and that gave no bound for a file that it could not read.

**Fix.** The question [takes bounds](../store-away.md) after two seconds. That holds for the groups that a trim names too.

**Test.** `StoreFaultsTest.aGroupInAStoreThatIsAwayDoesNotHideTheLagOfOthers` and `aTrimInAStoreThatIsAwayStillNamesWhatAGroupMayLose`.

**Cost and limits.** In a log that has been trimmed, the bound of what such a Kafka group has lost can be above 0 though it has lost nothing.
