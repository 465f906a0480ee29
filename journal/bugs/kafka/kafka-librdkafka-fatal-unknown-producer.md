# A failed listener and a refused first batch ended librdkafka's idempotent producer

**Found by** an independent test of Kafka's clients.

**How it showed.** The batch after one that was too large was retried, and got a fatal `UNKNOWN_PRODUCER_ID`.

**Cause.** Every gap under an empty name was taken for a forgotten producer. librdkafka does not survive that code for a batch which it has retried.

**Fix.** The code is used only if the shard says that the name may have expired in this term. Other gaps are `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which
librdkafka bumps its epoch. The shard's answer comes from a filter, so one that has forgotten many names can still give the fatal code wrongly.

**Test.** `KafkaRefusalsTest.librdkafkaHearsOfAGapIfItsNameCannotHaveExpired`.

**Cost.** None.
