# An idempotent kafkajs stores a retry twice if another send has overtaken it

**Found by** a review of [the fix that stopped equal sends from being dropped](fix7-kafkajs-equal-send-dropped.md).

**How it showed.** A batch is stored and its answer is lost. Another send takes its sequence number, and the retry comes under the next one. The log has it twice.

**Cause.** kafkajs gives a retry a new number and new timestamps.

**Open.** On the wire, that retry is the same as a new send with equal records after one that failed. One must be stored and the other not, and a repeat is the lesser harm.

**Test.** `KafkaJsTest.aSendThatOvertakesARetryIsStoredAndSoIsTheRetryOnce`, which is expected to fail.

**Tried and failed.** Knowing retries by their records alone lost acknowledged records.
