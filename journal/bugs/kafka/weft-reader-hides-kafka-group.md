# One of Weft's readers under a Kafka group's name made its lag false, and let a reset succeed that moved nothing

**Found by** an independent test of the clients.

**How it showed.** After one `weft read --group billing`, the lag was 0 and exact, with 100 records unread by the Kafka consumers.

**Cause.** A join or a reset gave the group a position, and from then on its offsets were ignored.

**Fix.** The shard refuses both for a group that a Kafka listener has stored and that has no position.

The reverse hid the lag too, so a listener refuses a group that has a position with `INVALID_GROUP_ID`, and the shard takes no listener's first write to
one. Groups that an earlier release let mix keep working for both, with the lag of Weft's readers, until they are deleted.

**Test.** `KafkaGroupNamesTest`, and `KafkaRefusalsTest.aGroupOfWeftsReadersTakesNoKafkaConsumerUntilItIsDeleted`.

**Cost.** No format changes. A program that moves between Kafka's client and Weft's must use another name, or delete the group first.
