# While the store is away, one idle group makes `groups list` fail and takes every group's lag out of the metrics

**Open.** One lookup that needs the store fails the count of all groups.

Found by an independent test of object storage. `groups list` failed, and the metrics had no lag.

**Cause.** `BacklogCounter` asks the index one question for all, and `ArchivedLookups` gives no bound for a file that it cannot read.

**What a fix needs.** Lookups that may be answered with a bound.

**Test.** `StoreFaultsTest.aGroupInAStoreThatIsAwayDoesNotHideTheLagOfOthers`, which is expected to fail.
