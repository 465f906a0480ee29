# The seek that follows a trim was suspected of keeping a position past the end of the log

**Found by** a reading of `Reader`.

**The suspicion.** `seek(e.start())` keeps each slot's progress, and lowers the position up to which commits are checked. After a seek past the end, a commit could then store that, and the group would skip what comes.

**Why it does not happen.** That seek keeps progress only if the last poll threw `TrimmedException` and no seek has moved a slot since. A poll with a slot past the end throws `INVALID` first.
So after a seek past the end it is an ordinary seek, which moves every slot.

**Test.** `RewoundCommitTest.aSeekToWhatIsKeptTakesBackASeekPastTheEnd`. It fails, with skipped messages, if a seek does not clear `keptPosition`.
