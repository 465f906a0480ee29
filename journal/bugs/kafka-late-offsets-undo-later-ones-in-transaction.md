# A delayed `TxnOffsetCommit` undid later offsets of its transaction

**Fixed** in 0.7. Found by an independent test of 0.6, with librdkafka behind a link that stalled.

**How it showed.** The offset 10 was held, and repeated on a new connection. The transaction went on to 20. The held request then arrived, and the commit left the group at 10 with all 20 outputs.

**Cause.** A connection that had been refused once counted as timely for the rest of the transaction, even after another had brought offsets.

**Fix.** What a connection was told lasts only until another brings offsets. The first offsets after an abort [are no longer refused](../kafka-late-requests.md#offsets), nor those of a second group. kafkajs gets the one error that it retries for every passing refusal.

**Test.** `LateOffsetsTest.aHeldRequestDoesNotUndoLaterOffsetsOfItsTransaction`, and the others there.

**Cost.** One digest for each request. Offsets that meet a takeover of their transactor's shard are refused once.
