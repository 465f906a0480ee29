# After a seek back to its last commit, a member's chosen position was refused or not stored

**Found by** an independent test of the fixes.

**How it showed.** A sink gathered a batch, failed to save it, sought back to its last commit, read all again and called `commit(position)`. If another member had joined meanwhile, or it had sought before,
the commit failed as `FENCED` and the batch came again. Release 0.2 stores it. Nothing was skipped.

**Cause.** A position counts as from the first pass that gave it. Here that was the middle one, which began above the last commit, and so did not speak for all that was uncommitted.
The pass before it had the rest, but was forgotten. [An earlier fix](fix9-commit-after-trim-seek-stores-nothing.md) then refused every commit that counted for no slot.

**Fix.** A pass takes over what the finished pass before it had handed over, for each slot that both had, whose work was not abandoned, and where no gap lies between them (`Pass.follow`).
That is right whichever pass the application means. If it is one before the rewind, the commit says that all earlier messages are dealt with, and those reach back to the last commit without a gap. If it is the last, all has been handed over again.

A commit that counts for no slot is now refused only if keys were lost with that work in hand, as the manual says.

**Test.** `MemberModelTest.aRetriedBatchIsStored` failed with all 12 seeds, and `ChosenCommitTest.aCommitAfterARewindCountsForKeysHeldAllAlongAndForThoseGainedBeforeIt` failed too.
`MemberModelTest.norIfMembersSeekBackToTheGroupsCommit` looks for skips with random rewinds, after which the work in hand is kept or dropped.
`ChosenCommitTest.aLateOneDoesNotPassWhatASeekLeftOutAndARewindBroughtBack` asked for the false `FENCED`. It now asks for success, and that every message comes again.

**Cost.** One more array of 256 positions for each pass. It needs a new client.

**Open.** After a seek forward and then one back over the gap, a position that both passes gave stores only the rewind, and no longer fails. Release 0.2 stores the position.
A late commit from before the rewind makes the same calls, and storing that would skip the gap's messages. They come again if the member stops before it commits a newer position or calls `commit()`.
`ChosenCommitTest.aPromptOneStoresWhatASeekLeftOutAndARewindBroughtBack` is expected to fail.
