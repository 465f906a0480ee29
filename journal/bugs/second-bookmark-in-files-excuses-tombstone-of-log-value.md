# A program that read on into the log, and then resumes from a bookmark in the archive, can miss a deletion untold

**Fixed.** Found by an independent test of [the fix for first bookmarks](model-first-bookmark-misses-tombstones.md), which left it.

**How it showed.** A reader named a compacted topic and another, so it read the log above its start. It stored a bookmark in the archive, acted on a value from the log, and died.
That key's tombstone had already left the topic's files, and the log was then trimmed. The program resumed, and kept the key.

**Cause.** A bookmark in the files excuses the tombstones whose values had left the files. It cannot know that its program went further.

**What failed.** Those excuses were cut off where the files ended. The program was then told, but so was one that had stopped at its bookmark, since the two send the same bookmark to the same cluster.
Under retention the log's start moves all the time, so most pages of such a replay would get 410. That was not kept.

**Fix.** Now [a key has one history](../one-history.md). Below the last tombstone that a reader is excused, it gets only what the files have, so it never got that value.
A reader from position 0 takes the excuses of its first bookmark before it reads, for the same reason.

**Tests.** `ResumedBookmarksTest.aProgramThatWentOnIntoTheLogGotNoValueWhoseTombstoneItsBookmarkExcuses` and the two after it.
