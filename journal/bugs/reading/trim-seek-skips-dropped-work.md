# A member that dropped its work in hand at a trim never got it again

**Found by** an independent test of the core, whose recorded histories were flagged, and a review of that.

**How it showed.** A member was ahead in some slots, with messages that it had not committed, and gained slots that a trim had passed. It dropped its work in hand and called
`seek(e.start())`, as the audit's own member does, since release 0.2 then reads all slots again. Those messages never came back, and its next commit passed them.

**Cause.** [The fix](small-reader-faults.md) that kept this seek from repeating committed messages left the slots that were ahead where reading had got to, and not where they were committed.

**Fix.** That seek takes each slot to the later of the given position and its commit.

**Test.** `ChosenCommitTest.theSeekThatFollowsATrimBringsBackExactlyWhatIsKeptAndNotCommitted`. It takes the place of an assertion that nothing at all comes again.

**Cost.** Messages that were handed out and not committed come again after a trim, as in release 0.2.
