# Kafka's tools showed Weft's readers as an empty group, if its name had just been a Kafka group's

**Found by** an independent test of the clients.

**How it showed.** A Kafka group was deleted with `weft groups delete`, and a reader of Weft's took its name. For five minutes it was listed and described as `Empty`.

**Cause.** [The earlier fix](kafka-live-weft-group-shown-empty.md) preferred the group that a coordinator holds to the stored one, and a deletion by Weft's tools does not tell the coordinator.

**Fix.** If the stored group is one of Weft's own, that is shown.

**Test.** `KafkaAdminTest.soIsOneWhoseNameWasAKafkaGroups` failed before.

**Cost.** A list with states reads the empty groups that the listener holds too.
