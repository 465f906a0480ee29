# With many moved keys, HTTP's pages lost their bookmarks

**Fixed.** Found by an independent test of [the marks for moved keys](model-hidden-tombstone-shown.md), which caused it.

**How it showed.** A paged replay of 200 moved keys got a bare position. It was told of a loss that had been hidden before it began, and going on left deleted keys in its state.

**Cause.** With 32 marks of single keys and 32 shared ones, the bookmark passed HTTP's 2,048 characters.

**Fix.** Only eight keys get a mark of their own.

**Cost.** Keys share marks sooner. `MovedKeysTest.aFewMarksCoverNoOtherKey` asks for eight where it had asked for 32, and nobody else has checked that.

**Since replaced.** Now [a key has one history](../one-history.md). No mark depends on keys, and the test is `HiddenTombstonesTest.manyMovedKeysBringNoHiddenTombstoneAndLeaveABookmarkShort`.
