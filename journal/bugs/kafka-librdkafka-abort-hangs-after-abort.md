# librdkafka's abort hung for a minute if it followed another

**Fixed** in 0.7. Found by an independent test of 0.6, with no fault.

**How it showed.** A worker that aborted a few milliseconds after producing blocked in `abort_transaction()` until `message.timeout.ms`, within six aborts.

**Cause.** The first batch after an abort was refused once. librdkafka had purged its queue and waited for that batch. It put the batch back in the queue, from which it sends nothing during an abort.

**Fix.** [That batch is taken](../kafka-late-requests.md).

**Test.** `LateBatchesTest.withNoFaultNoBatchIsRefused`.

**Cost.** None. The first send after an abort no longer waits for `retry.backoff.ms`.
