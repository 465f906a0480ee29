# kafkajs stays at a home that hangs

**Found by** an independent test of the clients.

**How it showed.** While its home was paused, a producer sent nothing for over 200 s. With a `requestTimeout` and a `metadataMaxAge` of 3 s, those whose seed was another node went on after 4 to 7 s.
Those whose seed was the home did not in 40 s. With release 0.2 they did, after 3 to 15 s. With the default `metadataMaxAge` of five minutes none did, in either release.

**Cause.** kafkajs fetches no metadata after a timeout, and later only from a broker that it is connected to. With [one leader for all partitions](kafkajs-send-loses-records.md) that can be the home alone.

**Fix.** The home names another listener as the controller, from which an idempotent producer gets its id. It then has a second connection, which a short `metadataMaxAge` keeps in use.

**Open.** Nothing that a listener says shortens `metadataMaxAge`, and one that hangs says nothing. A producer without idempotence connects only to its seed and its leaders, and a second leader would bring the loss back.
Closing its first connection would make it pick another seed, but every first send would then need a retry, on a healthy cluster. Such a client waits until the home wakes or its connection breaks. Its sends fail meanwhile, and none is lost.

**Tried.** The home can answer a seed's first request for metadata with no topics and only the other listeners. kafkajs then asks one of those at once, with no error and no retry, and keeps that connection.
Against mock listeners and with a short `metadataMaxAge`, three producers of three then left a hung home, and one without that answer did not. It was not built.
Java's client 2.0 and sarama ask in the same way, and could take the topic for absent. And a first send would wait for any other listener that hangs. A wrong answer is worse than this wait.

**Test.** `KafkaJsStandInTest.anIdempotentProducerWhoseSeedIsTheHomeConnectsToAnotherListenerToo`, and `andSoDoesOneWithoutIdempotence`, which is expected to fail.

**Cost.** kafkajs's admin client and idempotent producers open one more connection.
