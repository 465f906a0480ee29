# Write errors on the broker that takes another's excess trim most of the log within seconds

**Fixed.** Found by an independent test of [the rule for excesses](../excess.md).

**How it showed.** While copies moved off a broker with a lowered limit, the taker's disk failed for 10 s. About 90% of the log was trimmed.

**Cause.** A failed disk was reported as having no room, so the excess had no taker.

**Fix.** A broker's report says if one of its disks has failed. It is then judged by its limit alone, like one that has not reported.

**What failed.** At first only a broker whose disks had all failed was excused. One that lost the larger of two still reported the other's room.

**Test.** `ExcessTest.theMovesWaitForADiskThatFailsForAWhile` and `andForTheLargerOfTwoDisks` fail without the fix.

**Cost.** The excess stays until that disk works or is taken out of `data.dir`, or its broker is drained.

**Limit.** A disk that takes no new file, for lack of inodes or quota, counts as full.
