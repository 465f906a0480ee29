# After a reset to `kept:0`, a member was told of the tombstones of a topic that it added

**Fixed.** Found by an independent test of [the fix for that reset](away-reset-to-kept-hides-later-tombstones.md), which caused it.

**How it showed.** A group had read one topic, and was reset. A member that named a second too got `TrimmedException` for that one's older tombstones.

**Cause.** What the group had seen counted for all of the member's topics.

**Fix.** The reset notes the tombstones that have gone in other topics, and the member passes over those. The first fix passed over all that had gone by the join, and so [hid later losses](kinds-kept-reset-forgets-seen-topic.md).

**Test.** `LaterLossesTest.butATopicThatIsAddedAfterSuchAResetBeginsAnew`.
