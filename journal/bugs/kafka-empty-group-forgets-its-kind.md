# A Kafka consumer group with no members loses its protocol type when its coordinator changes

**Fixed.** An independent test of the Kafka listener found it.

After its coordinator's node was stopped, a group whose consumer had left was described and listed as a simple group.

**Cause.** A roster with no members was not stored. A listing did not read the type from a stored one either.

**Fix.** The roster is always stored, and listings read it.

**Test.** `StoredKafkaGroupsTest.anEmptyGroupKeepsItsKindUnderTheNextCoordinator`.

**Cost.** Every version of `ListGroups` now reads the groups that have no members here. A group that 0.4 left empty has no type until a member joins.
