# A late `SetPartitions` gave a Kafka topic that had been created again the summaries of its old partitions

**Found by** a review of the code, and shown in the simulator.

**How it showed.** A topic of 4 partitions was deleted and created with 8. A late request set the root's summaries back to 4.

**Cause.** The request said nothing of what its sender had seen. A listener that was paused could also send it afresh.

**Fix.** It is an `AdminChange`, under the guard of [late admins' commands](../status/stale-admin-command-deletes.md), and so are both steps of a topic's deletion. The node that takes it also
leaves out a topic for which Kafka's table has another number of partitions.

**Test.** `LateCopiesTest`, "a deletion of a Kafka topic that is created again" and `aListenerThatKnowsOnlyATopicsEarlierPartitionsChangesNothing`.

**Cost.** Reasoned, not measured: one more round trip, and one read of Kafka's table when there is something to set.
