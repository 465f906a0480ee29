# An idempotent kafkajs stores a retry twice if another send has overtaken it

**Found by** a review of [the fix that stopped equal sends from being dropped](fix7-kafkajs-equal-send-dropped.md).

**How it showed.** A batch is stored and its answer is lost. Another send takes its sequence number, and the retry comes under the next one. The log has it twice.

**Cause.** kafkajs gives a retry a new number and new timestamps.

**Open.** No listener can fix this, since two histories send the same requests and get the same answers:

| | Number 0, stored, answer lost | Number 0 | Number 1 |
| --- | --- | --- | --- |
| A retry | OPEN | SHUT | OPEN again, which must not be stored |
| A send that ran out of retries | OPEN | SHUT | A new OPEN, which must be stored |

A request does not say which try it is, and even an idempotent producer has only five retries by default. A repeat is the lesser harm.

Kafka 4.4.0 does worse. With kafkajs 2.2.4 and one answer dropped in the client, it stored the first record twice, and acknowledged the overtaking one without storing it.
When the two batches had different counts, it failed the overtaking send as out of order.

**Test.** `KafkaJsTest.aSendThatOvertakesARetryIsStoredAndSoIsTheRetryOnce` is the first history, and is expected to fail. `aNewSendIsStoredThoughOneThatFailedHadEqualRecords` is the second.

**Tried and failed.** Knowing retries by their records alone lost acknowledged records.
