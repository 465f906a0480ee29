# Under a lasting flood over its quota, Kafka's producer reports many stored records as failed

**Open.** Found by an independent test of rights and quotas.

**How it showed.** Ten Java producers offered five times their quota. Of 14,154 stored records, 6,512 were reported as failed.

**Cause.** A flooded producer always sends its oldest batches, which are about to expire. The listener throttles by leaving requests unread, so they expire in flight, and are stored afterwards.

**Tried, and undone.** A connection that the quota had held back for long paid ahead. It kept places in its user's line for five requests, and `throttle_time_ms` covered the wait for those.
The requests were then read at once. In two runs of the same flood, 224 of 13,118 and 384 of 13,475 stored records were reported as failed.
But it [made producers fail that kept within their quota](changes-prepayment-fails-producers-below-quota.md), and a raised quota was noticed only after the pause.

**Tried, and not kept.** Nothing was paid ahead, but each answer's pause reached to the end of its user's queue and of all earlier pauses. In one run on a busy machine, 480 of 6,340 stored records were reported as failed.
That is under half of the quota, so more records expired than before. A raised quota would also wait for the pauses.

| Option, on paper | Why not |
| --- | --- |
| Read at once and pause afterwards, as Kafka does | A user would be ahead of its quota by five requests for each connection |
| Refuse a request that has waited, so that only live batches come again | A producer with few retries would lose records to a quota |

**Test.** `KafkaQuotaTest.recordsThatExpireInAFloodHaveNotBeenStored` is expected to fail.

**What is left to try.** Pay ahead only on proof of a backlog, and give back what is not used. A batch can still expire between its send and its answer, since no request says when that will be.
