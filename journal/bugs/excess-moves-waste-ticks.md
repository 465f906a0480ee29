# A broker's excess moves more slowly than `repair.rate` allows

**Fixed.** `RebalancingTest.otherwiseItIsWithinItAsFastAsItCopies` failed after an unrelated change: one second was too short by 50 kB.

**Cause.** Each tick picked one place among the broker's copies. If few could move from there, the rest of the tick was lost.

**Fix.** A broker that is over its limit gets up to four picks a tick. The test passes unchanged.

**Cost.** None.
