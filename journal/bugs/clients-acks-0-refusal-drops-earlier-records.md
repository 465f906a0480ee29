# With `acks=0`, one refused record takes the valid records that were sent before it along

**Fixed.** An independent test of the clients found it.

Twenty small records were followed by one over the topic's `max.message.bytes`. None was stored.

**Cause.** The refusal closed the connection at once, and writers drop the waiting batches of a closed connection.

**Fix.** The listener closes only its own side. It goes on publishing the connection's batches with `acks=0` until the client has seen that, and closed too.

**Test.** `UnawaitedRecordsTest.aRefusedBatchTakesNoOtherAlong`.

**Cost.** Records that follow a refused one are stored too.
