# After a seek, a late commit counted for keys that were gained since

**Found by** an independent test of readers and groups.

**How it showed.** A member with work in hand gained keys, met a trim, and sought to `e.start()`. Its late commit then passed 478 kept messages of the new keys.

**Cause.** A seek of all slots forgot every earlier pass.

**Fix.** Only a commit makes a pass obsolete. A commit from before a seek counts for a sought slot only where it holds for both passes, and otherwise stores the position of the seek.

**Test.** `ChosenCommitTest.aLateCommitAfterTheSeekThatFollowsATrim`, `ChosenCommitTest.aLateCommitAfterARewind`, `MemberModelTest`.

**Cost.** After a rewind, committing a position that only the earlier pass reached succeeds and stores the rewind, where it threw. It needs a new client.
