# After a forced trim or a recovery, Kafka's search by time passed over records in the archive

**Fixed.** Found by testing what [a related bug](bucket-recovery-hides-archived-log-from-kafka.md) suggested.

**How it showed.** A topic had 100 records in its files. A search for a time before them found none, so a consumer that began at that time skipped them.

**Cause.** Files are searched only if the index's count at the log's start has so late a record. That count lacked the records that had been trimmed uncounted.

**Fix.** While files have such records, the count allows any time.

**Tests.** `RenumberedOffsetsTest.afterAForcedTrimATimeIsFoundInTheFiles` and `afterARecoveryThatLosesTheIndexConsumersGetWhatIsInTheBucket`.

**Cost.** Meanwhile, a search for the highest timestamp reads the partition.
