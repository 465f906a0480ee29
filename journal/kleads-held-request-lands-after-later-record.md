# Without idempotence, a request that the network held lands after a later record

**Found by** an independent test of Kafka's clients.

**How it showed.** With one request in flight, the partition had 0, 1, 2, 1.

**Cause.** Nothing orders two connections of one client to a leader that stays.

**Open.** Such a batch does not say who sent it, and many clients share a host and a client id, so refusing the older connection would have healthy
producers close each other's. No fix was tried. Idempotence avoids it.

**Test.** `KafkaRefusalsTest.aRequestThatTheNetworkHeldDoesNotLandAfterALaterRecord`, expected to fail.
