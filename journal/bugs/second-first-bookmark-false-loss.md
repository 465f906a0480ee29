# A bookmark from before the first poll, at a position before its topic's creation, is told of tombstones that had already gone

**Fixed.** Found by an independent test of [the fix that cost it](model-first-bookmark-misses-tombstones.md).

**How it showed.** A read from that position got the whole topic, but its first bookmark got 410. Bookmarks from the start, from 0 and after a message were right.

**Cause.** A bookmark never counts as having seen nothing, and only a new reader's excused the tombstones that were gone. A reader at a position learnt that a topic is younger only with its first answer.

**Fix.** If its topics have dropped tombstones, the open asks where they were created. A bookmark then excuses those of the topics that lie wholly ahead, and the reader keeps to the same borders. Other opens cost nothing more.

**What failed.** At first this also excused a shard's scan of keys, which needs every tombstone. A stale condition then won, and `DroppedTombstonesTest` caught it.

**Tests.** `ResumedBookmarksTest.norDoesOneAtItsTopicsCreation`, and `butThatIsToldOfALaterOne` for the other side.
