# After a seek, an earlier message's receipt committed unfinished messages

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A member handed 100 messages to other threads, called `seek(80)`, and committed the tenth's receipt. The group stood at 80, so the next member never got 10 to 79. A seek forward and `commit(position)` did the same.

**Cause.** A seek marked all below its position as done.

**Fix.** `AssignedSlots` keeps where a slot was sought to apart from what is done. The first becomes done only when nothing that was handed over is unfinished. `Seeks` tells whether an older receipt lies below every later seek, and so still counts.

**Test.** `CommitAfterSeekTest`. `ChosenCommitTest.aPositionThatTheReaderHasNotReachedSinceARewindIsRefused` had expected the skip: `commit(50)` after `seek(100)` left the group at 100.

**Cost.** A number for each slot, and the last 64 seeks.
