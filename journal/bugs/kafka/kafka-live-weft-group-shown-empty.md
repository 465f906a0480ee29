# Kafka's tools showed a group of Weft's readers as empty

**Found by** an independent test of Kafka's consumers, as a lead.

**How it showed.** While a reader was in the group, Kafka's admin client listed and described it as `Empty`, with no members.

**Cause.** The listener called every group empty that it did not hold as coordinator.

**Fix.** `GroupAdmin` reads such a group, and shows it as `Stable` with its members' ids if it has any.

**Test.** `KafkaAdminTest.aGroupOfWeftsReadersIsEmptyOnlyOnceTheyHaveLeft`.

**Cost.** A list with states reads each group that its listener does not hold, eight at a time.
