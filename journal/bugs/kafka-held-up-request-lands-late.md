# Without idempotence, librdkafka's request that a failure held up is stored after later records, even with `max.in.flight=1`

**Open.** Found by an independent test of Kafka's clients.

**How it showed.** Packets to a leader were lost for 20 s, while another listener came back and took the partition. Of 2,000 records, 13 were stored after later ones.

**Cause.** The partition gets another broker id, and librdkafka sends there while its request is open at the former. See [the earlier entry](kafka/librdkafka-one-in-flight-reordered.md).

**What is left to do.** Give each partition a fixed broker id, and move only its address.

**Test.** `KafkaLateRequestsTest.librdkafkasRetryIsNotStoredAfterWhatItSentToTheNextLeader` is expected to fail.
