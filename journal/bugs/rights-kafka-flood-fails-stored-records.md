# Under a lasting flood over its quota, Kafka's producer reports many stored records as failed

**Open.** Found by an independent test of rights and quotas.

**How it showed.** Ten Java producers offered five times their quota. Of 14,154 stored records, 6,512 were reported as failed.

**Cause.** A flooded producer always sends its oldest batches, which are about to expire. The listener throttles by leaving requests unread, so they expire in flight, and are stored afterwards.

**Fix.** None yet. The listener would have to read each request at once, and ask for a pause that covers the user's whole queue, so that records expire unsent. Clients that ignore the pause must still be held.

**Test.** `KafkaQuotaTest.recordsThatExpireInAFloodHaveNotBeenStored`, which is expected to fail.
