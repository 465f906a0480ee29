# After a callback threw an Error, flush and close waited for ever

**Found by** an independent test of ordering.

**How it showed.** A `BatchCallback` threw an `AssertionError`. Later messages were acknowledged, but `close` never returned.

**Cause.** `Batch.tell` caught only `RuntimeException`, so anything else skipped the counting of what had been delivered, and the
stop at a loss.

**Fix.** It logs whatever a callback throws. Every outcome goes through it, also those of a publisher that has ended.

**Test.** `FailedPublishTest.closeReturnsAfterACallbackHasThrownAnError`.

**Cost.** None. It needs a new client.
