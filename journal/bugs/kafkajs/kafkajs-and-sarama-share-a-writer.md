# kafkajs and sarama with one client id fenced each other

**Found by** an independent test of the clients, from reading.

**How it showed.** In the simulator, with batches made by hand and no idempotence, sarama was refused once kafkajs had written to the partition. The real clients were not run together.

**Cause.** Both may have a home, so both wrote under the name for their client id: kafkajs at its home, and sarama at the partition's leader. Each open fenced the other.

**Fix.** A batch that is not kafkajs's goes under `__weft_kafka/@@HASH/`. The fields that tell them apart are the same in all of a client's batches, so each client still has one name, and its order.
Only a kafkajs that gives some batches nothing but the timestamp -1 has two. Other clients of which only some are told of a home still share a name if they share a client id, which costs retries.

**Test.** `KafkaJsHomeTest.saramaAndKafkaJsDoNotFenceEachOther`.

**Cost.** One more name for each partition that both write.
