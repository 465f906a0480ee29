# A recovery renumbers Kafka's offsets in the log but not in the archive, so a group silently skips records

**Fixed.** An independent test of recoveries found it. A group committed 1010, and next got 1030.

The cause, the fix and the cost are [those after a forced trim](archive-forced-trim-kafka-group-skips-records.md).

**Test.** `RenumberedOffsetsTest.afterARecoveryARecordHasOneOffsetInTheLogAndInItsFile`.
