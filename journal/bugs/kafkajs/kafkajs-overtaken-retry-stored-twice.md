# An idempotent kafkajs stored a retry twice if another send had overtaken it

**Found by** a review of [the fix that stopped equal sends from being dropped](kafkajs-equal-send-dropped.md).

**How it showed.** A batch was stored and its answer was lost. Another send took its sequence number, and the retry came under the next one. The log had it twice.

**Cause.** kafkajs gives a retry a new number and new timestamps. So two histories send the same requests:

| | Number 0, stored, answer lost | Number 0 | Number 1 |
| --- | --- | --- | --- |
| A retry | OPEN | SHUT | OPEN again, which must not be stored |
| A send that ran out of retries | OPEN | SHUT | A new OPEN, which must not be acknowledged unless it is stored |

**Fix.** This was thought to have no fix, but an error is a true answer in both. Other records under a stored batch's number show that its answer was lost. The name's note then keeps its digest (`UnconfirmedDigests`),
and a batch with that digest gets `DUPLICATE_SEQUENCE_NUMBER`. The digest goes when such a send has [ended](kafkajs-third-try-stored-twice.md), or when 60 later ones have come.
The rule only chooses between an error and storing, so it cannot lose a record.

With 36 idempotent producers and seven kills, restarts and pauses, 36 records were stored twice without it, and none of 214,000 distinct ones with it.

Kafka 4.4.0, with kafkajs 2.2.4 and one answer dropped in the client, stored the first record twice, and acknowledged the overtaking one without storing it.

**Tried and failed.** Acknowledging a batch for its records alone lost acknowledged records.

**Test.** `KafkaJsTest.aSendThatOvertakesARetryIsStoredAndSoIsTheRetryOnce` and `KafkaJsRetryTest`. `KafkaJsTest.aNewSendIsStoredThoughOneThatFailedHadEqualRecords` had the same requests as the first, and asked for the duplicate.
It now has the failure that showed its own bug, which the listener sees. `aNewSendIsNotTakenForOneThatFailedWithEqualRecordsAndIsStoredInTheEnd` has its old requests, and allows errors before the record is stored.

**Cost.** The overtaken send fails although it is stored: 44 did in that run. After a send that ran out of retries and was stored, a later one with equal records fails, once or for about a second.
