# A Kafka group that `weft groups delete` has deleted is still described as existing

**Fixed.** An independent test of the Kafka listener found it.

Ten seconds after its deletion, a group was not listed, but was described as `Empty`.

**Cause.** The coordinator found no stored group, and answered from its own copy, which it keeps for five minutes.

**Fix.** A group that is not stored and has no members is `Dead`.

**Test.** `StoredKafkaGroupsTest.aGroupThatWeftsAdminDeletedIsDead`.

**Cost.** None.
