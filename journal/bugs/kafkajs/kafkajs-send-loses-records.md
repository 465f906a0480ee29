# kafkajs lost records of a successful send() when a listener died

**Found by** an independent test of the clients.

**How it showed.** With several partitions in one `send()`, records were missing after a kill. Five kafkajs 2.2.4 producers, with and without
idempotence, keys and concurrent sends, lost 141 of 361,000 records over six kills on release 0.2. Idempotent ones also failed with an out-of-order sequence.

**Cause.** Two habits of kafkajs, in `producer/sendMessages.js`. It retries only at brokers that have not answered, so a partition that moves to one
which has is never sent again. And it takes a failed batch's sequence number back, so a concurrent send, or a retry whose keyless records were spread anew,
brings other records under it. The listener acknowledged those as a retry.

**Fix.** kafkajs is told that one listener leads every partition, so each try of a send is one request. Its idempotent batches are numbered by the
listener, which knows a retry by its records. For any other client that does not name itself, and during an upgrade, a repeated number is
acknowledged only if the log has the same records. The same run now loses none of 354,000, and stored no keyed record of an idempotent producer twice. [A later change](kafkajs-equal-send-dropped.md) knows only the last batch's retry.

Rejected on reading the client: changing a broker's rack at each move makes it resend everything, except to its seed. Refusing a reused number
until the right records come can go on for ever, once two sends have each been stored in a partition that the other needs.

**Test.** `KafkaJsTest`, and `KafkaRefusalsTest.otherRecordsUnderAUsedSequenceNumberAreNotAcknowledgedAsARetry`.

**Cost.** One listener carries all that kafkajs does under one client id. Each of its idempotent batches takes one more round trip to a shard. Without
idempotence, it and sarama take a temporary name for each client id and partition. The fix waits for format 3, and for the client to fetch metadata after that: a producer that ran through an upgrade
lost 17 records to a failure seconds after its end, and none with a `metadataMaxAge` of 3 s. Forcing a fetch by an error would cause that very loss. Keyless records that the client
spreads anew are still stored twice, since they come as new batches of other partitions.
