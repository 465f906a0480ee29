# A late commit of an idle member's position counted for keys that it had gained since

**Found by** an independent test that followed up suspected faults.

**How it showed.** A member noted `position()`, gained a lagging member's keys, and committed the noted position. 518 of 1,000 messages were never dealt with.

**Cause.** `Passes` kept a pass only if the reader had moved in it, so the position was taken to be of the current pass.

**Fix.** `Passes` no longer guesses from how far the reader moved. Each `Pass` records what the application was given: the positions up to the end of its last message, and each value of `position()` beyond that. A commit belongs to the earliest pass that gave its position.

The same review found a second skip. A late commit counted for slots that had been lost and had come back, although `onLost` tells the application to drop that work. A pass now remembers the slots that went while its messages were uncommitted.

**Test.** `ChosenCommitTest.anIdleMembersPosition`, `ChosenCommitTest.aLateCommitDoesNotCountForKeysWhoseWorkWasDropped`, and `MemberModelTest`, which drives real members at random against the work that was really finished. The old code failed 11 of its 12 seeds for skips, and the new code passed 250.

**Cost.** Up to 16,384 positions are kept for each pass. A member that loses all its slots with work uncommitted, and gets them back, stores nothing for them until it is past that work. It needs a new client.

**Tried and failed.** A position that two passes both gave cannot be resolved. A loop that commits `position()` twice, before and after it gains keys, makes the same calls as a timer that commits its last finished position again. The earlier pass counts, which can repeat and cannot skip. The manual says to use `commit()` after a whole poll.
