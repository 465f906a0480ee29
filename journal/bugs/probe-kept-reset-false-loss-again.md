# After a reset to `kept:0`, a group can be told of dropped tombstones in a topic that it adds and has never read

**Open.** Found by an independent test of [the fix that costs it](kinds-kept-reset-forgets-seen-topic.md). No loss goes untold.

**How it showed.** The member got `TrimmedException` if the tombstones went between the reset and its join, or if the topic was not among the 256 that the reset notes.

**Cause.** A group stores up to which position it may have been handed messages, but not of which topics.

**What failed.** Taking the last member's topics for those hid real losses. An exact answer takes [a mark for each topic](../first-deliveries.md), which would never lapse and would go with every commit.

**What to do.** Go on with `seek(e.start())`.

**Test.** `LaterLossesTest.soDoesOneWhoseTombstoneGoesAfterTheReset` is expected to fail.
