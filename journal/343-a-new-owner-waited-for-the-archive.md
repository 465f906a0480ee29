# 343. A shard's new owner waited for the archive

**Problem.** After unrelated changes moved the simulator's random numbers, `StallTest` found a partition (random links of a minority, seed 28) that stalled publishers for 1,468 ms, against its bound of a second.

**Cause.** A shard's owner and its standby were both lost, so a third node had to replay the shard. It needed epochs that had left its cache and were not archived yet. A new leader stored its first block half a second after
its election. And a period that was spent on a page of the directory, or on a segment that had been closed, stored no block until the next. The takeover ended just after the second period, having taken 1,037 ms.

**Fix.** A new leader stores a block at once, and a block that is due follows a page or a refusal at once. That seed now stalls for 557 ms, which is the longest of the 30.

**A test that relied on luck.** `LossRecoveryTest.whatIsStillInAJournalIsNotGivenUp` failed for the same reason. It cut the power with one seed, and expected that some bytes were then in the journals alone. That is so for 5 of 16 seeds,
and with the other 11 the cluster was rightly ready, with all its data. The test now goes through the seeds until it meets that case, makes all its checks there, and also checks each seed on the way.
