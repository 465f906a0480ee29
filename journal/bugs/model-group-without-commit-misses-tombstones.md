# A new group that was handed values, and never committed, missed their tombstones untold

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 58.

**How it showed.** A new group's member got a compacted topic's values, and ended before its first commit. A key was deleted, and its tombstone dropped. The next member was not told, so a table that the group keeps elsewhere still has the key.

**Cause.** A group's [marks](../accepted-losses.md) say that it has read nothing, and only a commit changes them.

**Fix.** When a new group's member hands over its first message, it commits the unchanged positions with a mark that says so.

**Cost.** One commit for each new group. A group that never commits is now told at its next start if tombstones have gone since: it needs `seek(e.start())`, or no group.
The member does not wait for that commit, or full disks would stop its reading. So a crash within that moment [still leaves the group new](groups-crash-at-first-delivery-misses-tombstones.md).

**Test.** `LaterLossesTest.aGroupThatWasHandedValuesIsNotNewThoughItHasNotCommitted`.
