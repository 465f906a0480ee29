# A recovery that lost no message gave the log's last record a new Kafka offset

**Fixed.** Found by reading the code.

**How it showed.** A partition had the offsets 0 to 9, and its last record was the log's, at position 109. After a recovery that gave up no message, that record had the offset 109. A group at offset 10 would get it again.

**Cause.** After any recovery, new offsets must go on from the log's end. Only a range of renumbered positions could say so, and a range had at least one position.

**Fix.** From format 5 on, a range may be empty. Such a recovery adds one at the log's end, unless it has lost the index's counts.

**Tests.** `CaughtUpOffsetsTest.aRecoveryThatLosesNoMessageChangesNoOffset` and `NumberingTest.anEmptyRangeRaisesOnlyLaterOffsets`.

**Cost.** None is known.
