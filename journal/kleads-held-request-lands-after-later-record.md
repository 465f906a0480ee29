# Without idempotence, a request that the network held landed after a later record

**Found by** an independent test of Kafka's clients.

**How it showed.** With one request in flight, the partition had 0, 1, 2, 1.

**Cause.** Nothing ordered two connections of one client to a leader that stays.

**Fix.** A partition's writer keeps the first record of each of its 16 youngest connections. It refuses a batch whose connection has not been answered since one
of those was made, if that one began with the same record.

**Open.** Such a batch does not say who sent it, so no rule is exact. This one misses a request that is held while 16 more connections write the partition, and one that was never
sent again. A guess at the latter [hurt innocent producers](fix7-neighbour-reorders-producer.md), and was taken out. Refusing every older connection of a host and client id was rejected, since healthy producers would close each other's.
Waiting for the close that follows a held request was rejected, since it rests on time and holds up the partition.

**Test.** In `KafkaRefusalsTest`: `aRequestThatTheNetworkHeldDoesNotLandAfterALaterRecord` and
`producersThatShareAHostAndAClientIdDoNotDisturbEachOther`. `aRequestThatIsHeldWhileManyProducersComeDoesNotLand` and `aHeldRequestThatWasNotSentAgainDoesNotLandAfterALaterRecord` are expected to fail.

**Cost.** A producer must reconnect and retry once if a newer connection began with the very record that it sends, timestamp included.
