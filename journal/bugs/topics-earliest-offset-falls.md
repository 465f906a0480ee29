# A compacted partition's earliest offset falls after a trim

**Fixed.** An independent test of topics found it. After `DeleteRecords` below 50 and a trim, the earliest offset was 0, and `DeleteRecords` below 70 gave 0.

**Cause.** The earliest offset is the count below the floor. Files gave the count after the last survivor below it.

**Fix.** The earliest offset is the count's upper bound, and a fetch is refused only below its lower bound: see [counts in merged files](../counts-in-merged-files.md).

**Tests.** `ArchivedCountsTest.recordsAreDeletedBelowAnOffsetThatCompactionHasDropped` and `theEarliestOffsetNeverFallsAsAFloorPassesDroppedRecords`.

**Cost.** Once a floor lies among dropped records below the log's start, the earliest offset may rise as far as the first record that is left.
