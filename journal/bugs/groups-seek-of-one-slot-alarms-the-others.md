# A seek of one slot made the others throw for messages that they passed over

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A member moved an empty slot, and was told of clicks that had expired before its group began.

**Cause.** A seek forgot the whole reader's marks.

**Fix.** It changes only its own slots' [marks](../accepted-losses.md).

**Test.** `AcceptedLossesTest.aSeekOfOneSlotLeavesWhatTheOthersPassOver`.
