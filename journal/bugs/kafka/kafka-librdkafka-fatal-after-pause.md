# One paused node ended librdkafka's idempotent producers

**Found by** an independent test of Kafka's clients.

**How it showed.** After a pause of 8 s, 6 to 9 of 12 producers had a fatal `UNKNOWN_PRODUCER_ID`. Their new epoch began above sequence 0.

**Cause.** Every gap under an empty name was taken for a forgotten producer. librdkafka does not survive that code for a batch which it has retried.

**Fix.** The code is used only if the shard says that the name may have expired in this term. Other gaps are `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which
librdkafka bumps its epoch. The shard's answer comes from a filter, so one that has forgotten many names can still give the fatal code wrongly.

**Test.** `KafkaRefusalsTest.librdkafkaHearsOfAGapIfItsNameCannotHaveExpired`.

**Cost.** None.
