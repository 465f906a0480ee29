# After a forced trim and a later recovery, a quiet partition's offsets fell, and Kafka's consumers missed records untold

**Fixed.** Found by the simulation of all features, with seed 5155.

**How it showed.** A partition had no record after a forced trim. After ordinary trims, a recovery gave up the index's counts of other topics. The partition's latest offset then fell to what it had been at the trim before the forced one.
Consumers did not get the later records that its topic had kept. If the topic had kept none, they were not told of the loss.

**Cause.** A forced trim leaves each count short, so the index assumes a record just below the position that it skipped to. The recovery moved that position to the log's start. There a record is assumed only for a partition with no count at all.

**Fix.** From format 5 on, the index's plan keeps the forced trim's position through a recovery. A partition with no counted record since then is treated as one with no count.

**What failed.** A field of its own for that position made every cluster's view 8 bytes longer, and two seeded tests then failed.
`RecoveryTest.soDoTheyWhenOnlyAFewBrokersAreFull` waited 256 ms where it allows 242, and `OverloadedReadersTest.aClientWithOneLoopReadsOnWhileAFewFetchesAreLate` reached 225 million where it needs 270.
The plan had two fields that were always equal there, so one of them now keeps the position, and both tests pass unchanged. Why so small a change of timing takes them past their limits is not traced.

**Test.** `ForcedTrimBeforeRecoveryTest`.

**Cost.** Such a partition's latest offset rises to the log's start in that recovery.
