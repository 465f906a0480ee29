# A program that resumed from a bookmark of before its first poll missed a deletion untold

**Fixed.** Found by the simulation of all features, with seed 5083.

**How it showed.** A reader of a compacted topic stored its bookmark at the start, got a key's value, and crashed before it stored another. The key was deleted, and its tombstone was dropped.
The reader resumed, and got neither the tombstone nor `TrimmedException`. A bookmark from before the topic's creation did the same. One from any later position was told.

**Cause.** Such a bookmark counted as having seen nothing. That was true when it was taken, but a program may act on messages before it stores the next. A group notes its first delivery for that reason, and a bookmark cannot.

**Fix.** Each bookmark of named topics says that anything may have been handed over. A reader that resumes lowers that to the log's end. A new reader's bookmark still excuses the tombstones that had gone when it opened.

**Test.** `ResumedBookmarksTest`.

**Cost.** Such bookmarks are about 50 characters longer, also in HTTP's pages. A program that had really seen nothing is told too, if tombstones have been dropped since.
[One kind of bookmark](second-first-bookmark-false-loss.md) is told of earlier ones too.
