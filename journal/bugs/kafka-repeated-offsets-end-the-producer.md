# A transaction that sent the same offsets 269 times ended its producer

**Fixed in 0.7.** Found by an independent test of Kafka's transactions.

**How it showed.** The 269th `sendOffsetsToTransaction` for the same 50 partitions got `INVALID_COMMIT_OFFSET_SIZE`, which is fatal in Java's client.

**Cause.** The group held each request whole, within 1 MiB for its bucket.

**Fix.** A later request replaces the earlier offsets of its partitions. It may do so only once its ticket is known to be part of the transaction, so the group asks the transactor's shard within a tick of any second request, and then stores that.
A lack of room is told with an error that clients retry.

**Test.** `AbortedProducersTest.offsetsThatAreSentAgainAndAgainReplaceEachOther` and `offsetsThatFindNoRoomAreTakenOnceAnotherTransactionHasEnded`.

**Cost.** One question and one record a tick, while a transaction repeats offsets. The record needs format 7.
