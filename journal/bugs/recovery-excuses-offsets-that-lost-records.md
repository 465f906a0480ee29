# After a recovery gave up a partition's records, an older Kafka commit passed a later trim untold

**Fixed.** Found by reading the code, while tracing [a seed of the simulation](model-kafka-consumer-not-told-of-floor.md).

**How it showed.** A recovery gave up offsets 0 to 19, and `DeleteRecords` then took the next ten. A consumer at 20 went on at the former offset 30, with no error.

**Cause.** [Earlier offsets](../renumbered-offsets.md#earlier-commits) were worked out from the new count, which lacks what was given up. So the first kept record seemed to have had offset 10.

**Fix.** The plan adds up the lost batches' messages for each bucket of topics. The root keeps those sums, and they are added to the count.

**Test.** `RenumberedOffsetsTest.afterARecoveryThatGivesUpItsRecordsAnOlderCommitIsToldOfALoss`.

**Cost.** A lost batch does not say how its messages fell into partitions, so the sum is an upper bound. In 0.5 that put commits out of range that had lost nothing. Now one within that margin, as the one above, [is stopped until it seeks](../renumbered-offsets.md#where-the-counts-are-gone).
