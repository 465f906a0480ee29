# On starved machines, a shard whose owner stalled for seconds got a new generation

**Fixed.** Found by `StarvedVotersTest.nothingMovesForAStallOfSecondsWhileAllKeepRunningLate`, once other changes had shifted its run.

**How it showed.** The owner kept its shard, but had to take it over again as it woke. That cost time, and no data. It happened in 6 of the seeds 1 to 16.

**Cause.** Elections and pings allow for a lasting shortage of processors. `StalledRoles` did not: it renewed any shard that had held up a closing segment for two seconds. The test had passed because no segment was closing just then.
A change to the election timeout on the same day was suspected first, wrongly.

**Fix.** Shards and voters get as much more time there as a silent leader does. None of those seeds moves anything now.

**Test.** That one, and `norDoesAShardStartAgainThatHoldsUpAClosingSegmentForSoLong`, which ends a broker so that its segments close.

**Cost.** While processors are short or the lead churns, a shard or a voter's disk that is really stuck is found some seconds later.
