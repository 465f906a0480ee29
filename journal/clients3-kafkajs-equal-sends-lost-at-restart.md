# An idempotent kafkajs lost an acknowledged record after a restart, if its records were equal

**Found by** an independent test of the clients.

**How it showed.** Eight producers with four sends under way each lost one record when they moved back to their restarted home. Two sends had one offset. Release 0.2 stores both.

**Cause.** The same records under the same number were taken for a retry. But kafkajs has a lock for each broker and a counter for each partition. While it moves, a batch that fails at the old
listener sets the counter back to the number of one that the new listener has acknowledged.

**Fix.** That takes batches under way at two listeners. A repeat is stored again if there is a sign of them:

- A number that a client with one batch under way cannot send: one after a gap, or after a batch that was not stored. The name's note keeps that for two minutes, for every listener.
- This connection took over from another, and has promptly acknowledged the whole request of the batch. The other's last batch may have been stored and still fail in the client, which leaves no trace in the numbers.

A repeat of a batch that this connection has not acknowledged is always a retry. The rule only ever stores more than before, so it cannot lose a record.

With 24 producers and eight kills, restarts and pauses, 18 of 129,000 records were lost before. In three runs since, none was lost, and no producer with one send under way had a record stored twice.

**Tried and failed.** Counting any acknowledgement stored 9 to 12 records of producers with one send under way twice: after a pause the client has timed out before the answer. So an answer that took over 2 s, or to a request that
may have waited in the socket, does not count. On paper: acknowledging each stored batch only once never loses, but repeats a record whenever an answer is lost.

**Left**, from reading. If the old listener's batch was stored and fails in the client, and the next batch repeats the number on yet another connection, it looks like a retry. Kafka drops such a batch even if its records differ.

**Test.** In `KafkaJsTest`: `aNumberThatAnotherSendsFailureBringsBackIsNoRetry` and `aRetryAfterATimeoutIsStoredOnceIfTheClientHasNeverMoved`. Also `KafkaJsPauseTest`.

**Cost.** A client with several sends under way has a few more retries stored twice. So does one that has moved, if the network holds an answer up beyond its `requestTimeout` and the connection survives.
