# An abort after a seek passed the aborted messages

**Found by** an independent test on real processes, before any release.

**How it showed.** A transaction polled four messages, sought past the fifth, and was aborted. The four never came again, so they had no output. The same happened when a program accepted
one topic's loss with `seek(e.start())`, before or after the abort, and the transaction had messages of another topic.

**Cause.** The reader went back only to its last seek. And after an abort it had forgotten the loss that it had told of, so that seek was a plain one.

**Fix.** It goes back to what was done before the transaction. After a loss it waits with that until its next step, so a seek that accepts the loss comes first.

**Test.** `GroupCommitTest.anAbortAlsoTakesBackASeekPastWhatItCovered` and `acceptingOneTopicsLossPassesNoAbortedMessageOfAnother`.
