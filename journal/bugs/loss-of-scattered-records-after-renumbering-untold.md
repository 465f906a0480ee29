# After a forced trim or a recovery, a Kafka group was not always told that it had lost records that lay among others

**Fixed.** It was what the fix for [consecutive records](fixes-loss-after-forced-trim-untold-to-kafka.md) left. A consumer at 45 passed 15 deleted records with no error.

**Cause.** A kept record had that offset before the renumbering. The listener knew how many records were lost and where the last lay, but not where the first did. So it could not tell that the offset might be a new one.

**Fix.** An offset is taken for an earlier one only if it lies [below every new one](../renumbered-offsets.md#earlier-commits). For that, the root keeps each topic's floors at the renumbering, and the index the position of its first message.

**Tests.** `RenumberedOffsetsTest.aNewOffsetIsToldOfALaterLossOfRecordsThatLayAmongOthers` and the four after it.

**Cost.** From format 5 on, samples have version 2, and a renumbered topic's record has its floors twice. An older commit that is not below that bound is out of range once the partition loses a record at that position or beyond, even if the group had read it.
