# `weft groups describe` of a group of Weft's own readers names topics that the user may not see

**Fixed.** It is what [an earlier fix](rights-describe-names-hidden-topics.md) left.

**How it showed.** A user with rights to a group, and to one of its two topics, got both names.

**Cause.** `GroupRoutes` sent a group's list of topics whole, since the client works out a reset from it. The group's marks named topics too, and so did the refusal of a join on other terms.

**Fix.** One [reserved name](old-client-hangs-on-hidden-topics.md), `__weft_hidden`, stands for the hidden topics. So the list neither means all topics nor matches a member's. A reset that needs them fails as `DENIED`. Their marks are left out, and from format 5 on `JoinTerms` names a group's other topics only to admins.

**Test.** `HiddenFromUsersTest.aGroupsDescriptionNamesNoTopicThatItsUserMayNotSee` and `norDoesTheRefusalOfAJoinOnOtherTerms`.

**Cost.** Such a reset takes more rights than in 0.4, where it needed them only in a cluster with kept topics.
