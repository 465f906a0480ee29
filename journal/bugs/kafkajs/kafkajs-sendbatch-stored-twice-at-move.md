# An idempotent kafkajs stores a `sendBatch()` twice if its home changes while it connects

**Found by** an independent test of the fixes.

**How it showed.** Node 1 hung for 6 s while 30 new producers with a backoff of 100 ms sent a `sendBatch()` of two topics. 112 of 180 records were stored twice. With one `send()` for each topic, none were.

**Cause.** The id 1 gets another address between the look-ups of the two topics, and kafkajs gives the whole send to both addresses. The old one fails, and the retry goes to the new one under the next sequence number while the first request is under way there.

**Why no answer is right for both.** Against mock listeners, kafkajs 2.2.4 gave the new home the same requests in two cases: one `sendBatch()` that straddled the move, and two equal ones of which the first was retried after it.
Both had the correlation ids 0 and 1, the sequence numbers 0 and 1, and the same records. The old home hangs or is dead, so it can tell nothing.

| The second request is | One call | Two equal calls |
| --- | --- | --- |
| Stored | Stored twice | Right |
| Given the first offset | Right | An acknowledged send is lost |
| Refused with `DUPLICATE_SEQUENCE_NUMBER` | Fails, stored once | Fails with an error that says it was stored, though none of its answers was lost. Only the first call is in the log |

Nor can metadata prevent it. kafkajs keeps both brokers of such a send, so with one id both get all of it, and with two ids [a part is lost](kafkajs-sendbatch-split-between-homes.md).

**Fix.** The third row, where the move can have happened: the request has several topics, it equals as a whole one of the first 256 that its connection has had stored, and the listener became the home less than 10 minutes ago.

| Option | Against it |
| --- | --- |
| Refuse any batch that equals the one before it | A producer of heartbeats fails with no fault at all |
| Compare each partition by itself | So does one whose `sendBatch()` has one constant topic |
| Refuse it once, and then store it | A refusal that is not heard brings the duplicate back |
| Refuse `idempotent: true` for kafkajs | Its retries would then be stored twice at every lost answer |

**Left.** A client with a `metadataMaxAge` above 10 minutes can meet the move later than that. And the start of a cluster with several listeners counts as a move, since a listener cannot know whether another stood in.

**Test.** `KafkaJsRetryTest.aRetryThatFollowsItsOwnAcknowledgementAtANewHomeIsNotStored` and `equalSendsOfSeveralTopicsAreStoredWhereTheHomeHasNotMoved`. They replace a test with one topic and no move, which asked that two equal sends are never both stored.
