# Under a lasting flood over its quota, Kafka's producer reports many stored records as failed

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** Ten Java producers offered five times their quota. Of 14,154 stored records, 6,512 were reported as failed.

**Cause.** A flooded producer always sends its oldest batches, which are about to expire. The listener throttles by leaving requests unread, so they expire in flight, and are stored afterwards.

**Fix.** A connection that the quota has held back for long pays ahead. `Prepayment` keeps places in its user's line for five requests, and `throttle_time_ms` covers the wait for those.
The requests are then read at once. In two runs of the same flood, 224 of 13,118 and 384 of 13,475 stored records were reported as failed.

| Option, on paper | Why not |
| --- | --- |
| Read at once and pause afterwards, as Kafka does | A user would be ahead of its quota by five requests for each connection |
| Refuse a request that has waited, so that only live batches come again | A producer with few retries would lose records to a quota |

**Test.** `KafkaQuotaTest.recordsThatExpireInAFloodHaveNotBeenStored`.

**Cost.** A flooded producer notices a raised quota only after its pause, which is at most three quarters of `request.timeout.ms`. Its last records can be late by as much, and up to five requests' worth of quota goes unused when a flood ends.

**What is left.** A batch can still expire between its send and its answer. No request says when that will be.
