# `weft groups describe` shows a Kafka group's offsets in topics that the user may not see

**Fixed.** Found by an independent test of rights.

**Cause.** The group's state was sent whole to anyone with a right to the group. Kafka's `OffsetFetch` already hid such topics.

**Fix.** The node leaves out the offsets of topics whose lag the user may not see, and the members' subscriptions with them.

**Test.** `UsersApartTest.aKafkaGroupsOffsetsNameNoTopicThatItsUserMayNotSee`.

**What is left.** A group of Weft's own readers [still names its topics](rights-describe-names-topics-of-own-groups.md) to whoever may use it. The client works out a reset from them, and would get it wrong with a part of the list.
