# An aborted kafkajs record was committed if its connection reached the listener late

**Fixed.** Found by an independent test of [the first fix of late batches](kafka-late-batch-joins-next-transaction.md). No release has it.

**How it showed.** A proxy accepted kafkajs's connection, and was slow to make its own. The send timed out, and was aborted. It arrived during the next transaction, and was committed with that.

**Cause.** Any connection that was accepted after the abort was trusted. That dates a batch only if its client has awaited an answer first, and kafkajs has not.

**Fix.** Such a connection opens a stream that is unused since the abort only if the transaction has added its partition, and [its batch is checked](../kafka-late-requests.md#batches).

**Test.** `LateBatchesTest.aConnectionThatIsAcceptedLateIsNotYoungForKafkaJs` and `kafkaJsGoesOnThroughRestartsAfterAnAbort`.

**Cost.** A record for the partitions that are first added after an abort. Nobody waits longer for it.
