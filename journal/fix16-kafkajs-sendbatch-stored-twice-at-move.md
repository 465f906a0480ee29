# An idempotent kafkajs stores a `sendBatch()` twice if its home changes while it connects

**Found by** an independent test of the fixes.

**How it showed.** Node 1 hung for 6 s while 30 new producers with a backoff of 100 ms sent a `sendBatch()` of two topics. 112 of 180 records were stored twice. With one `send()` for each topic, none were.

**Cause.** The id 1 gets another address between the look-ups of the two topics, and kafkajs gives the whole send to both addresses. The old one fails, and the retry goes to the new one under the next sequence number while the first request is under way there.

**Open.** No listener can fix it. Against mock listeners, kafkajs 2.2.4 gave the new home the same requests in two cases: one `sendBatch()` that straddled the move, and two equal ones of which the first was retried after it.
Both had the correlation ids 0 and 1, the sequence numbers 0 and 1, and the same records. The old home hangs or is dead, so it can tell nothing.

| The second request is | One call | Two equal calls |
| --- | --- | --- |
| Stored | Stored twice | Right |
| Given the first offset | Right | An acknowledged send is lost |
| Refused with `DUPLICATE_SEQUENCE_NUMBER` | Fails, stored once | Fails with an error that says it was stored, though none of its answers was lost. Only the first call is in the log |

Nor can metadata prevent it. kafkajs keeps both brokers of such a send, so with one id both get all of it, and with two ids [a part is lost](fix12-kafkajs-sendbatch-split-between-homes.md).

**Test.** `KafkaJsRetryTest.aRetryThatFollowsItsOwnAcknowledgementIsNotStored`, which is expected to fail. A new send of equal records makes the same requests.
