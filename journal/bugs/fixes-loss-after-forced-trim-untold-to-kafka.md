# After a forced trim, a Kafka group passes consecutive records that it loses later, and is not told

**Fixed.** An independent test of recent fixes found it. After a forced trim a group committed 700, `DeleteRecords` raised the earliest offset to 900, and the group went on there with no error.

**Cause.** Any offset that a kept record had before the [renumbering](../renumbered-offsets.md#earlier-commits) stayed in range, although a commit in the new numbering can be the same number.

**Fix.** An offset that may be a lost record's new offset gets an error. The first fix covered only records that were consecutive in the log: see [the other case](loss-of-scattered-records-after-renumbering-untold.md).

**Test.** `RenumberedOffsetsTest.aNewOffsetThatAKeptRecordHadBeforeIsToldOfALaterLoss`.

**Cost.** An older commit with such a number [gets it too](reused-offset-resets-commit.md), although it has lost nothing.
