# After a recovery that loses the topic index's counts, a Kafka consumer is not told of an earlier trim

**Open.** [The simulation of all features](../product-simulation.md) found it with seed 50.

**How it showed.** A trim took records that a consumer had yet to read. A recovery then gave up the index's sample at the log's start. The consumer went on at the first kept record, with no error.

**Cause.** Without that sample nobody knows how many records the partition had lost, and [every lower offset stays in range](../renumbered-offsets.md#earlier-commits).

**No fix has been tried.** Refusing all those offsets would reset groups that have lost nothing, and with `auto.offset.reset=latest` they would skip kept records. An exact answer needs the counts to be rebuilt from another sample.

**Test.** `OffsetsBelowTheDisksTest.aConsumerIsToldOfATrimAlthoughARecoveryHasLostTheCounts`.
