# One of Weft's readers under a Kafka group's name made its lag false, and let a reset succeed that moved nothing

**Found by** an independent test of the clients.

**How it showed.** After one `weft read --group billing`, the lag was 0 and exact, with 100 records unread by the Kafka consumers.

**Cause.** A join or a reset gave the group a position, and from then on its offsets were ignored.

**Fix.** The shard refuses both for a group that a Kafka listener has stored and that has no position.

**Open.** The reverse is not refused: a Kafka consumer that joins under the name of one of Weft's groups has its lag hidden. Groups that are already mixed stay so.

**Test.** `KafkaGroupNamesTest.noReaderJoinsIt` and `itIsNotReset`. `aListenerDoesNotTakeOverOneOfWeftsGroups` shows what is open.

**Cost.** No format changes. A program that moves from Kafka's client to Weft's must use another name, or delete the group first.
