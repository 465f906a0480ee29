# Records sent with `acks=0` to partitions that were just added are dropped by their leaders

**Fixed.** An independent test of the clients found it.

Eight topics were given 12 partitions, and each partition at once got a record. Of 96, 88 were stored.

**Cause.** A listener refreshed its table for an unknown topic, but not for an unknown partition. Otherwise it hears of a change up to 200 ms late.

**Fix.** It refreshes its table before it refuses a batch or a commit for its partition, or a batch for `max.message.bytes`.

**Test.** `UnawaitedRecordsTest.aListenerKnowsAPartitionAsSoonAsItHasBeenAdded`.

**Cost.** Such a refusal takes a round trip to the root.
