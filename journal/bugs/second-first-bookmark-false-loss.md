# A bookmark from before the first poll, at a position before its topic's creation, is told of tombstones that had already gone

**Open.** Found by an independent test of [the fix that costs it](model-first-bookmark-misses-tombstones.md). No loss goes untold.

**How it showed.** A read from that position got the whole topic, but its first bookmark got 410. Bookmarks from the start, from 0 and after a message were right.

**Cause.** A bookmark never counts as having seen nothing, and only a new reader's excuses the tombstones that are gone. A reader at a position learns that a topic is younger only with its first answer.

**What is left to do.** Have the open fetch its topics' creations, as a member's does, and excuse those topics' tombstones. That has not been tried.

**What to do.** Begin at the start, or go on with `seek(e.start())`.

**Test.** `ResumedBookmarksTest.norDoesOneAtItsTopicsCreation` is expected to fail.
