# `retention.time=6M` was six minutes

**Found by** an independent test that followed up suspected faults.

**How it showed.** The setting was taken, and the log was deleted after minutes where months were meant.

**Cause.** Units were read in either case.

**Fix.** Every duration refuses `M`, in a file and in `weft admin settings`, and names the units to use. `7D` and `12H` still work. A value that
release 0.2 stored in the root keeps the meaning that it had, since every node and every replay must read it alike.

**Test.** `EarlyDeletionTest.aUnitThatMayMeanMonthsIsRefused` and `aValueThatAnEarlierReleaseStoredKeepsItsMeaning`.

**Cost.** A node whose file has such a value does not start until it is changed.
