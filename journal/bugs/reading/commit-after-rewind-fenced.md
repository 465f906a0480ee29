# After a seek back to its last commit, a member's chosen position was refused or not stored

**Found by** an independent test of the fixes.

**How it showed.** A sink gathered a batch, failed to save it, sought back to its last commit, read all again and called `commit(position)`. If another member had joined meanwhile, or it had sought before,
the commit failed as `FENCED` and the batch came again. Release 0.2 stores it. Nothing was skipped.

**Cause.** A position counts as from the first pass that gave it. Here that was the middle one, which began above the last commit, and so did not speak for all that was uncommitted.
The pass before it had the rest, but was forgotten. [An earlier fix](commit-after-trim-seek-stores-nothing.md) then refused every commit that counted for no slot.

**Fix.** A pass takes over what the finished pass before it had handed over, for each slot that both had, whose work was not abandoned, and where no gap lies between them (`Pass.follow`).
That is right whichever pass the application means. If it is one before the rewind, the commit says that all earlier messages are dealt with, and those reach back to the last commit without a gap. If it is the last, all has been handed over again.

A commit that counts for no slot is now refused only if keys were lost with that work in hand, as the manual says.

That left one case. After a seek forward and then one back over the gap, a position that both passes gave succeeded and stored only the rewind, where release 0.2 stores the position.
Now a position counts for every slot that the member has held without a break since its first pass, once reading has got there again (`Share.heldSince`). `Pass.follow` matters only for slots that have been away.

If the position is from the last pass, all before it is done. If it is from an earlier one, the commit stores just what it would have stored had it come sooner, and the application's own seek has passed the gap.
So no outcome is new: a program whose commits trail its reading could not count on a rewind that it had not committed. And the gap's messages have all been handed over by then.

**Test.** `MemberModelTest.aRetriedBatchIsStored` failed with all 12 seeds, and `ChosenCommitTest.aCommitAfterARewindCountsForKeysHeldAllAlongAndForThoseGainedBeforeIt` failed too.
`MemberModelTest.norIfMembersSeekBackToTheGroupsCommit` looks for skips with random rewinds, after which the work in hand is kept or dropped.
`RewoundCommitTest.aPromptOneStoresWhatASeekLeftOutAndARewindBroughtBack` failed for the last case.

Another test made exactly those calls and asked for the opposite, so no client could pass both. It asked for more than is promised, since a position counts as the first time it was given, and a seek may pass messages. Three tests replace it:
`aCommitBeforeARewindPassesWhatASeekLeftOut`, `aLateOneDoesNotPassWhatASeekLeftOutUntilThatHasBeenHandedOver` and `norWhatAnotherMemberHasRewoundToMeanwhile`.

**Cost.** One more array of 256 positions for each pass, and one for each reader. It needs a new client.
A late commit can end a replay that is in hand, also of messages that a seek had left out. So finish or drop the work in hand before a rewind.

**Not taken.** Failing such a commit would be honest too, but a sink that answers each failure with a rewind would fail until a new message came, and a loop cannot be thrown out of its list safely.
