# Write errors on the broker that takes another's excess trim most of the log within seconds

**Fixed.** Found by an independent test of [the rule for excesses](../excess.md).

**How it showed.** While copies moved off a broker with a lowered limit, the taker's disk failed for 10 s. About 90% of the log was trimmed.

**Cause.** A failed disk was reported as having no room, so the excess had no taker.

**Fix.** A broker whose disks have all failed reports nothing, and counts as away, like one that is down.

**Test.** `ExcessTest.theMovesWaitForADiskThatFailsForAWhile` fails without the fix.

**Cost.** The excess stays until that disk works, or its broker is drained.

**Not covered.** A broker that has lost one of several disks reports the others' room. What does not fit there is trimmed, even if the disk comes back. A disk that fails only to create files counts as full.
