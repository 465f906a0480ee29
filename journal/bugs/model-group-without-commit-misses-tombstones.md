# A new group that was handed values, and never committed, missed their tombstones untold

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 58.

**How it showed.** A new group's member got a compacted topic's values, and ended before its first commit. A key was deleted, and its tombstone dropped. The next member was not told, so a table that the group keeps elsewhere still has the key.

**Cause.** A group's [marks](../accepted-losses.md) say that it has read nothing, and only a commit changes them.

**Fix.** A member [tells its group](../first-deliveries.md) before it hands over the first message.

**Cost.** One request for each new group. A group that never commits is now told at its next start if tombstones have gone since: it needs `seek(e.start())`, or no group.

**Test.** `LaterLossesTest.aGroupThatWasHandedValuesIsNotNewThoughItHasNotCommitted`.
