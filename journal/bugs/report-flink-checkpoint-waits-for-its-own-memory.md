# Flink's checkpoint waited for memory that only its own commit would free

**Fixed in 0.7.** Found by an independent test with Flink 2.0 on the smallest nodes.

**How it showed.** With 16,000 open batches, a checkpoint stood for 60 s in `InitProducerId`, and the job failed.

**Cause.** A new id was refused once half of the share `transactions` was used. Flink opens its next id before it commits its last.

**Fix.** Only what outlasts transactions counts towards that half. New ids may also pass the whole share by an eighth, so batches, which stop at the share, never keep one out.

**Test.** `IdleProducersTest.aCheckpointGetsItsNextIdWhileItsBatchesTakeNearlyAllMemory`.

**Cost.** The count can reach 112% of the share. A transaction that outgrows the share is still aborted, which fails a Flink job without a loss.
