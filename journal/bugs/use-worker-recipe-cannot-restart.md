# The exactly-once worker could not restart while it caught up on a compacted topic

**Fixed.** Found by an independent test that followed the manual.

**How it showed.** After one step, every new worker was told of a tombstone that had gone before the first began.

**Cause.** It stored a bare position.

**Fix.** It stores a `Bookmark`, which has the [marks](../accepted-losses.md) too.

**Test.** `RecipesTest.aWorkerRestartsWhileItCatchesUpOnACompactedTopic`.
