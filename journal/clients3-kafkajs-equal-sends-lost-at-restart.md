# An idempotent kafkajs lost an acknowledged record after a restart, if its records were equal

**Found by** an independent test of the clients.

**How it showed.** Eight producers with four sends under way each lost one record when they moved back to their restarted home. Two sends had one offset. Release 0.2 stores both.

**Cause.** The same records under the same number were taken for a retry. But kafkajs has a lock for each broker and a counter for each partition. While it moves, a batch that fails at the old
listener sets the counter back to the number of one that the new listener has acknowledged.

**Fix.** The guess is gone: a batch of kafkajs is acknowledged only by storing it, so none can be lost. A repeat of the last stored batch gets `DUPLICATE_SEQUENCE_NUMBER`, with which kafkajs fails the send.
If it was a retry, its records are in the log once. If it was not, the program knows. [Once this connection has ended such a send](clients3-kafkajs-send-after-failed-send-dropped.md), the next is stored.

With 24 producers and eight kills, restarts and pauses, 18 of 129,000 records were lost before, and none of 311,000 since. Producers with one send under way had no record stored twice.

**Tried.**

| Rule | Result |
| --- | --- |
| Store a repeat only if the numbers show a gap, or this connection has promptly acknowledged it after a move | Three such runs had no loss, no failed send, and no duplicate with one send under way. But it rests on three times, and still takes a new send for the retry of one that ran out of retries |
| Store every repeat (on paper) | A silent duplicate whenever an answer is lost |
| Acknowledge each stored batch only once (on paper) | The mark must be stored before the answer, so about half of those duplicates stay |

**Open.** A true retry does not get its first offset, as it would from Kafka. It looks the same as a new send, with or without a fault.

**Test.** In `KafkaJsTest`: `aNumberThatAnotherSendsFailureBringsBackIsNotAcknowledgedAsARetry` and `aRetryIsStoredOnceAtWhicheverListener`. The latter used to expect the first offset,
which `aRetryGetsItsFirstOffset` now does, and is expected to fail.

**Cost.** A send whose answer was lost fails, although it is stored. In that run, 12 producers with one send under way had 17 such failures. So can the first send to several listeners after an upgrade.
