# Without idempotence, a request that the network held landed after a later record

**Found by** an independent test of Kafka's clients.

**How it showed.** With one request in flight, the partition had 0, 1, 2, 1.

**Cause.** Nothing ordered two connections of one client to a leader that stays.

**Fix.** A partition's writer keeps the first record of each of its 16 youngest connections. It refuses a batch whose connection has not been answered since one
of those was made, if that one began with the same record, or if it came from the same host and client id after a timeout and began with a record that is no older.

**Open.** Such a batch does not say who sent it, so no rule is exact. This one misses a request that is held while 16 more connections write the partition, and one that was never
sent again and whose successor has an earlier timestamp. Refusing every older connection of a host and client id was rejected, since healthy producers would close each other's.
Waiting for the close that follows a held request was rejected, since it rests on time and holds up the partition.

**Test.** In `KafkaRefusalsTest`: `aRequestThatTheNetworkHeldDoesNotLandAfterALaterRecord`, `aHeldRequestThatWasNotSentAgainDoesNotLandAfterALaterRecord` and
`producersThatShareAHostAndAClientIdDoNotDisturbEachOther`. `aRequestThatIsHeldWhileManyProducersComeDoesNotLand` is expected to fail.

**Cost.** An idle producer with old timestamps must reconnect and retry once, if another of its host and client id has begun to write the partition meanwhile.
