# After a reset to `kept:0`, a member was told of the tombstones of a topic that it added

**Fixed.** Found by an independent test of [the fix for that reset](away-reset-to-kept-hides-later-tombstones.md), which caused it.

**How it showed.** A group had read one topic, and was reset. A member that named a second too got `TrimmedException` for that one's older tombstones.

**Cause.** What the group had seen counted for all of the member's topics.

**Fix.** A topic that is added, and read from position 0, passes over the tombstones that have gone by then.

**Test.** `LaterLossesTest.butATopicThatIsAddedAfterSuchAResetBeginsAnew`.
