# After a forced trim a kept topic's records have two offsets, and a Kafka group silently skips some

**Fixed.** An independent test of the archive found it. A group committed an offset in the log, resumed in the archive, and never got 300 of 1,000 records.

**Cause.** A forced trim gives the log's records their positions as offsets. Files that had been written before kept the earlier ones.

**Fix.** From format 5, the root's numbering overrides the offsets in files: see [renumbered offsets](../renumbered-offsets.md).

One rerun of the case then ended out of range. A search for the partition's start had found no file below the forced trim. The indexer remembered "none", and after the next trim took that for the new edge's count.
It now remembers the count, as `RenumberedOffsetsTest.afterAForcedTrimBelowATopicsFirstFileLaterTrimsTakeNothingFromIt` checks.

**Test.** `RenumberedOffsetsTest.afterAForcedTrimARecordHasOneOffsetInTheLogAndInItsFile`. **Cost.** A group that had committed one of the files' earlier offsets repeats records.
