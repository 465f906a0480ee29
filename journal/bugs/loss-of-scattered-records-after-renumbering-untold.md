# After a forced trim or a recovery, a Kafka group may not be told that it has lost records that lay among others

**Open.** It is what the fix for [consecutive records](fixes-loss-after-forced-trim-untold-to-kafka.md) leaves. A consumer at 45 passes 15 deleted records with no error.

**Cause.** A kept record had that offset before the renumbering. The listener knows how many records are lost and where the last lay, but not where the first did. So it cannot tell that the offset may be a new one.

**What was considered.** To refuse every such offset from the topic's creation on would bring back [the reset of older commits](backup-recovery-puts-commit-out-of-range.md). A fix needs each partition's start at the time of the renumbering: no new offset lies below that.

**Test.** `RenumberedOffsetsTest.aNewOffsetIsToldOfALaterLossOfRecordsThatLayAmongOthers`.
