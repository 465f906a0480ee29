# A recovery lifts a partition's earliest offset above a group's commit, so the group is reset and skips its unread records

**Fixed.** An independent test of recoveries found it. The earliest offset went from 5 to 1005, and a group at 10 got none of its 20 unread records.

**Cause.** A recovery renumbers hidden records too, while commits stay as they were.

**Fix.** An offset that a kept record had before the renumbering stays in range, and goes on at the first kept record: see [renumbered offsets](../renumbered-offsets.md), which also has the cases that are left.

**Tests.** `RenumberedOffsetsTest.afterARecoveryAnOlderCommitAboveTheFloorStaysInRange` and `afterAForcedTrimAnOlderCommitAboveAFloorInAFileStaysInRange`.

**Cost.** A bare number does not say which numbering it is of. An older commit that may lie among the new offsets of lost records is [out of range](fixes-loss-after-forced-trim-untold-to-kafka.md). No group skips a record untold.
