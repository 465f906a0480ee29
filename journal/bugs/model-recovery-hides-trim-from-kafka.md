# After a recovery that loses the topic index's counts, a Kafka consumer was not told of an earlier trim

**Fixed where a count is left.** Otherwise [no fix is possible](../renumbered-offsets.md#where-the-counts-are-gone): a consumer that has lost records and one that has not meet the same state. [The simulation of all features](../product-simulation.md) found it with seed 50.

**How it showed.** A trim took records that a consumer had yet to read. A recovery then gave up the index's sample at the log's start. The consumer went on at the first kept record, with no error.

**Cause.** Without that sample nobody knows how many records the partition had lost, and [every lower offset stayed in range](../renumbered-offsets.md#earlier-commits).

**Fix.** The earlier offsets are worked out from the newest sample that is left, as after a forced trim.

**Cost.** If the recovery has lost the newest sample too, or a trim has passed it, nobody can tell. The consumer then [goes on untold](../renumbered-offsets.md#where-the-counts-are-gone), since an error would make it skip kept records.

**Test.** `OffsetsBelowTheDisksTest.afterARecoveryAConsumerIsToldOfATrimIfACountIsLeftAndElseGoesOnAtTheStart`. `itIsToldEvenIfNoCountIsLeft` is expected to fail.
