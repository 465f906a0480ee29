# Removing the largest broker lowered the limit for its replacements

**Found by** an independent test of [the fix for removals](removed-node-lowers-retention.md), on real processes.

**How it showed.** Two brokers had 20MB and one 1GB. The large one died and was removed. Two new ones with 1GB in their files got 20MB, and 61,927 of 80,100 messages were deleted.

**Cause.** The check for a falling value looked only at the remaining brokers' own limits, and not at the common one.

**Fix.** It looks at both.

**Test.** `EarlyDeletionTest.removingTheBrokerWithTheLargestDiskLeavesItsLimitToLaterOnes`.

**Cost.** None.
