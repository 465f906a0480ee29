# Under a lasting flood over its quota, Kafka's producer reports many stored records as failed

**Fixed,** but for what no server can know. Found by an independent test of rights and quotas.

**How it showed.** Ten Java producers offered five times their quota. Of 14,154 stored records, 6,512 were reported as failed.

**Cause.** A flooded producer always sends its oldest batches, which are about to expire. The listener throttles by leaving requests unread, so they expire in flight, and are stored afterwards.

**Tried, and undone.** A connection that the quota had held back for long paid ahead. It kept places in its user's line for five requests, and `throttle_time_ms` covered the wait for those.
The requests were then read at once. In two runs of the same flood, 224 of 13,118 and 384 of 13,475 stored records were reported as failed.
But it [made producers fail that kept within their quota](changes-prepayment-fails-producers-below-quota.md), and a raised quota was noticed only after the pause.

**Tried, and not kept.** Nothing was paid ahead, but each answer's pause reached to the end of its user's queue and of all earlier pauses. In one run on a busy machine, 480 of 6,340 stored records were reported as failed.
That is under half of the quota, so more records expired than before. A raised quota would also wait for the pauses.

**Fix.** Read, answer, then pause, and carry the excess as debt: see `Bursts`. A connection's turn is for the five requests that its client can have under way. They are read at once, and each leaves a debt
in its user's line, where the request would have waited. The answer says how long the node needs for that line. A client that sits the pause out gets its next turn at once.
Only bytes that have come are charged, which is where paying ahead went wrong. The debts take turns with the user's other clients, which a debt in the bucket itself would have shut out.

| The same flood, one run each | Stored | Of those, reported as failed |
| --- | --- | --- |
| c8f3c50e | 14,154 | 6,512 |
| With turns that lasted | 16,718 | 80 |
| With turns as they are now | 16,845 | 0 |

An independent test with buffers far larger than the timeout covers, on saturated cores, still had 6% of Java's stored records and 2% of librdkafka's reported as failed.
In one run, two flooding librdkafka producers also kept their user's three HTTP posts waiting until they got 429 after 30 s, where 0.5 answered after 21 to 27 s.

**Wrong guesses.**

- At first a turn lasted for five requests whenever they came. Then 200 connections with one request under way each ran far ahead of their quota, and `UserGateTest` failed. A turn now ends when its requests are answered.
- On paper, a pause of the whole backlog holds up a user who is within its quota, since a node's share is small until the root has heard of the demand. So no pause is longer than the connection has been short.
  Such a client comes back early, which is why it may owe two turns.

**Cost.** A user can be ahead of its quota by ten requests for each Kafka connection, once, and pays that back. A raised quota takes hold when the pauses end.

**Tests.** `KafkaQuotaTest.recordsThatExpireInAFloodHaveNotBeenStored` fails without the fix. `UserGateTest` has 1, 3 and 30 producers that get their quota with nothing left unread.

**What remains, and why no fix exists.** Java's producer fails a batch when `delivery.timeout.ms` has passed since its creation, even while the batch is under way. The request does not say when that is:
a record's timestamp is the program's to choose, and the setting is not sent. So take two runs with the same bytes at the same times, in one of which the batch expires a moment after it was sent. The listener must
treat both alike, and it must store the other one. Kafka has the same limit. The window is now one round trip and one commit, where it was the wait in line.

**A paused listener.** That proof does not cover a request which lies unread for all its own timeout, and an independent reading pointed that out. After a pause of that length, a listener now closes each connection that brings a send and has been silent for as long.
A client that still means the send repeats it. `KafkaExpiryTest` fails without that. A send that came late in the pause is repeated needlessly, and one that expires sooner than its request's timeout is still stored.
