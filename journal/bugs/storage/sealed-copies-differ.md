# Sealed copies of a segment differed between nodes

**Found by** an independent test of storage, as a lead.

**How it showed.** After many kills under load, with one node's files garbled, the files of one or two segments in about 80 differed between their holders, while none counted as short of copies.

**Cause.** It is no fault. The run was repeated, and each differing file was compared with the segment's records in a backup. Both copies held all of them, and every differing byte lay beyond the segment's end, where a file may keep what was never ordered.
Damage that was planted within a segment was found and repaired in both runs.

**Test.** `HiddenDamageTest.sealedCopiesHoldTheSameRecordsAfterKillsUnderLoad` repeats the comparison. The rest of `HiddenDamageTest` covers damage within a segment.
