# An idempotent kafkajs stored a send twice if it had not heard that a retry was refused

**Found by** an independent review of tests, after the test for a paused listener had been deleted.

**How it showed.** On real processes, a producer with a `requestTimeout` of 1 s awaited each send, and its listener was paused for 4.5 s. The record was stored twice in three runs of three.
Release 0.2 stored it once in two of two.

**Cause.** The first try is stored, and the second gets `DUPLICATE_SEQUENCE_NUMBER`, for which the client no longer waits.
The listener took that send to have ended, so [it stored the next try](kafkajs-send-after-failed-send-dropped.md).

**Fix.** A batch that is in doubt is always refused, and `Ending` is gone. A program whose equal records are refused makes a new producer. That is the option "never store a repeat" below,
which was first rejected for its cost. But an error is true of both histories, and a guess by the clock is not. The rest of this page is about the first fix.

**The first fix.** `Ending` counts no error if the listener has just woken, or has another produce request of that connection under way. A refusal must also be given within a second,
to a request that came at least a second after the connection's first refusal of that batch. The record is now stored once in three runs of three.

The tries that one stall holds up arrive together, so none of their refusals counts, and the next try is answered in time. One refusal that is heard is enough, since a repeat after it is a new send.
The rule only chooses between an error and storing, so it cannot lose a record. It counts for all batches of the request, or two partitions could take turns at failing it.

**Tried**, on paper.

| Rule | Result |
| --- | --- |
| Count any refusal, unless the listener paused or requests overlap | Misses one try that the network alone has held up |
| Wait until the client's retries have run out | The listener knows neither their number nor which try it sees first |
| Never store a repeat | A producer of equal records fails for ever |

**What it left.** A retry that [gets its first offset](kafkajs-equal-sends-lost-at-restart.md) is now never stored again, however often its answers are lost. One that other records have followed in its partition gets an error,
and no listener can see whether that was heard. It is still stored twice if its client misses the first refusal and a later one too, as when the network stalls twice during one send. Or it misses one, and another send of its own comes next
and overlaps with no other request.

No rule can end this and still serve equal records. Against mock listeners, kafkajs 2.2.4 made the same four requests, with the same correlation ids and sequence numbers, in two cases. In one, a single send missed three answers.
In the other, a send missed one answer and heard a refusal, a second send heard another, and a third followed. Storing the fourth request repeats a record in the first case. Acknowledging it without storing loses one in the second.
Refusing it leaves both clients as they were, so the same choice comes again. A close or a throttle time after the refusal proves nothing either, since a late one reaches a client that pauses before its retry.

**Test.** `KafkaJsPauseTest.andOneThatFollowsTwoStallsOfTheNetwork` and `aProgramThatGoesOnSendingEqualRecordsNeedsANewProducer`.

**Cost.** After a lost answer, or a send that failed for another partition, that producer cannot store the same records in that partition again.
