# Without idempotence, a request that the network held landed after a later record

**Found by** an independent test of Kafka's clients.

**How it showed.** With one request in flight, the partition had 0, 1, 2, 1.

**Cause.** Nothing ordered two connections of one client to a leader that stays.

**Fix.** A partition's writer keeps the first record of each connection. It refuses a batch whose connection has not been answered since one of those was made, if that one began with the same record.
At first it kept only 16. It now keeps all from the last 11 minutes, after which an unanswered connection has been closed, within a sixteenth of `kafka_producers`. The rule is the same, so it refuses nobody for a new reason.

**Open.** A held request that was never sent again still lands, and no listener can prevent that. These two histories send the same bytes at the same times:

| | Connection 1 | Connection 2 | Connection 1 |
| --- | --- | --- | --- |
| One producer | Sends 0 | Has given up on 1, and sends 2 | 1 arrives, and must be refused |
| Two producers with one host and client id | A sends 0 | B sends 2 | A sends 1, which must be stored |

Refusing both [reordered and repeated innocent producers' records](neighbour-reorders-producer.md). The close that follows a held request may be held too, and waiting for it would hold up every partition.
An error is no way out, as it was for [kafkajs's overtaken retry](../kafkajs/kafkajs-overtaken-retry-stored-twice.md): there it needs a lost answer first, and here it would meet healthy producers with no fault at all.
Kafka 4.4.0, given these three requests, stored 0, 2, 1.

**Test.** In `KafkaRefusalsTest`: `aRequestThatTheNetworkHeldDoesNotLandAfterALaterRecord`, `aRequestThatIsHeldWhileManyProducersComeDoesNotLand` and
`producersThatShareAHostAndAClientIdDoNotDisturbEachOther`. `aHeldRequestThatWasNotSentAgainDoesNotLandAfterALaterRecord` is the first history, and is expected to fail.
`anIdleProducerWithOldTimestampsIsNotRefusedForANeighbour` is the second.

**Cost.** A producer must reconnect and retry once if a newer connection began with the very record that it sends, timestamp included. A listener keeps a twelfth fewer partitions open.
