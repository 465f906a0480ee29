# After a reset to `kept:0`, a group can be told of dropped tombstones in a topic that it adds and has never read

**Fixed** from format 6 on. Found by an independent test of [the fix that cost it](kinds-kept-reset-forgets-seen-topic.md).

**How it showed.** The member got `TrimmedException` if the tombstones went between the reset and its join, or if the topic was not among the 256 that the reset notes.

**Cause.** A group stores up to which position it may have been handed messages, and that was taken to hold for every topic.

**Fix.** Every group since 0.1 keeps a mark for each topic that it has stopped reading, also through resets. So its shard knows all topics that it has ever named. A member that completes a reset asks with `AskNeverRead`, and passes over all dropped tombstones of the others. A group that has read without naming topics has none such.

| Option | Why it lost |
| --- | --- |
| Take the last member's topics for all that were read | It hid real losses |
| [A mark for each topic](../first-deliveries.md), set at its first delivery | New state, which old groups and clients of 0.5 would lack |

**Test.** `LaterLossesTest.soDoesOneWhoseTombstoneGoesAfterTheReset`. `aChangeOfTopicsAfterSuchAResetAcceptsNoLaterLoss` guards the other side.
