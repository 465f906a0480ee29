# After `seek(e.start())`, a receipt committed unfinished messages of other topics

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A member got 100 orders, met an expired click, sought past it, and committed the tenth order. The other 90 never came again.

**Cause.** That seek marked all below it as done. That suits a trim of the log, but below a topic's floor other topics keep their messages.

**Fix.** The same as for [any other seek](groups-receipt-after-seek-back-skips-unfinished.md). With nothing unfinished, a commit still passes the loss.

**Test.** `CommitAfterSeekTest.theSeekPastALossLeavesOtherTopicsUnfinished` and the one after it.
