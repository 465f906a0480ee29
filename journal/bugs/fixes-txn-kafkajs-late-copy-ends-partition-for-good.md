# After one delayed batch, a kafkajs producer could never write to its partition again

**Fixed.** Found by an independent test of [the first fix of late batches](kafka-late-batch-joins-next-transaction.md), with a proxy that delayed at random. No release has it.

**How it showed.** The held copy of a committed batch overtook a transaction's first batch after an abort. That transaction was aborted, as it should be. Every later send got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** The copy had taken the stream back to its sequence, and a stream only ever went back.

**Fix.** After an abort, kafkajs may begin at any sequence. It has one batch in flight, so a gap hides none.

**Test.** `LateBatchesTest.kafkaJsGoesOnAfterALateCopyHasTakenItsStreamBack`.

**Cost.** None.
