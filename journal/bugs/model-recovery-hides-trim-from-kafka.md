# After a recovery that loses the topic index's counts, a Kafka consumer was not told of an earlier trim

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 50. Release 0.6 told the consumer only where a count was left.

**How it showed.** A trim took records that a consumer had yet to read. A recovery then gave up the index's sample at the log's start. The consumer went on at the first kept record, with no error.

**Cause.** Without that sample nobody knows how many records the partition had lost. "Out of range" sends a consumer that has lost nothing to the end, so 0.6 gave records to both.

**Fix.** The earlier offsets are worked out from the newest sample that is left, and now outlast later trims. If none is left, the fetch gets [an error that resets no client](../renumbered-offsets.md#where-the-counts-are-gone).

**Cost.** A consumer that has lost nothing is stopped there too, until it seeks.

**Tests.** `OffsetsBelowTheDisksTest.afterARecoveryAConsumerIsToldOfATrimEvenIfNoCountIsLeft`, `CaughtUpOffsetsTest` and `LostOffsetsModelTest`.
