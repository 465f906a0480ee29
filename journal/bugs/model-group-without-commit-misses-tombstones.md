# A new group that was handed values, and never committed, misses their tombstones untold

**Open.** [The simulation of all features](../product-simulation.md) found it with seed 58.

**How it showed.** A new group's member got a compacted topic's values, and ended before its first commit. A key was deleted, and its tombstone dropped. The next member was not told, so a table that the group keeps elsewhere still has the key.

**Cause.** A group's [marks](../accepted-losses.md) say that it has read nothing, and only a commit changes them.

**What was considered.** A member could tell its group before it hands over its first message. But a group that never commits, and builds its table in memory at each start, would then be told at every start. The two send the same requests, so a fix needs a way for a program to say which it is.

**Remedy.** Empty the table if its group has never committed.

**Test.** `LaterLossesTest.aGroupThatWasHandedValuesIsNotNewThoughItHasNotCommitted`.
