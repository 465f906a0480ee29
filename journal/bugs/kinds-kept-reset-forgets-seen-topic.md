# After a reset to `kept:0`, a group that changed its topics missed later tombstones untold

**Fixed.** Found by an independent test of [the fix for an added topic](retest-kept-reset-false-loss-of-added-topic.md), which caused one of its cases.

**How it showed.** A group read ten values, and its next member named other topics, or none. It was reset, and the keys' tombstones came and went. A member that named the topic again kept all ten keys.

**Cause.** The member that completes a reset took the last member's topics for all that the group had ever read. It also passed over any tombstone that was published before the reset, even if it went afterwards.

**Fix.** The reset notes the tombstones that have gone in other topics too. A group that may have been handed values passes over just those, whatever its topics were.

**Cost.** A group [can be told of a topic that it never read](probe-kept-reset-false-loss-again.md).

**Test.** `LaterLossesTest.aChangeOfTopicsAfterSuchAResetAcceptsNoLaterLoss`. All four cases failed without the fix.
