# A delayed batch of an aborted transaction was committed in place of a confirmed one

**Fixed** in 0.7. Found by an independent test of 0.6, with librdkafka behind a link that stalled.

**How it showed.** Two batches timed out, and their transaction was aborted. During the next, the link delivered them 0.2 s apart. The second was committed, and the meant batch with its sequence was acknowledged and dropped.

**Cause.** Refusing the first told the dead connection the count of aborts. The second arrived after that, and passed for a repeat.

**Fix.** A refusal ends its connection and teaches it nothing. An old connection stages only a batch that the shard awaits, and the meant batch [is compared with that](../kafka-late-requests.md).

**Test.** `LateBatchesTest.aRefusalDoesNotAdmitTheNextLateBatch`, and the three after it.

**Cost.** It needs format 7, which stores one digest for each partition's first batch after an abort. A late batch that overtakes the meant one aborts its transaction.
