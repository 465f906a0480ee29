# `weft groups describe` of a group of Weft's own readers names topics that the user may not see

**Open.** It is what [an earlier fix](rights-describe-names-hidden-topics.md) left.

**How it showed.** A user with rights to a group, and to one of its two topics, got both names.

**Cause.** `GroupRoutes` filters a Kafka group's offsets, but sends a group's list of topics whole.

**Why it is not fixed.** The client works out a reset from that list, and would get it wrong with a part of it.

**Test.** `HiddenFromUsersTest.aGroupsDescriptionNamesNoTopicThatItsUserMayNotSee` is expected to fail.
