# An idempotent kafkajs stores a `sendBatch()` twice if its home changes while it connects

**Found by** an independent test of the fixes.

**How it showed.** Node 1 hung for 6 s while 30 new producers with a backoff of 100 ms sent a `sendBatch()` of two topics. 112 of 180 records were stored twice. With one `send()` for each topic, none were.

**Cause.** The id 1 gets another address between the look-ups of the two topics, and kafkajs gives the whole send to both addresses. The old one fails, and the retry goes to the new one under the next sequence number while the first request is under way there.

**Open.** No fix was tried. The listener cannot tell that retry from a new send with equal records.

**Test.** `KafkaJsRetryTest.aRetryThatFollowsItsOwnAcknowledgementIsNotStored`, which is expected to fail. A new send of equal records makes the same requests.
