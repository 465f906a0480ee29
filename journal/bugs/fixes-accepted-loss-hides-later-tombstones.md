# A group that accepted one topic's loss was not told when another's tombstones were dropped later

**Fixed.** Found by an independent test of the fixes.

**How it showed.** A group had read ten values of a compacted topic, and was reset to `kept:` for a plain topic's loss. The keys' tombstones were still there, and expired before it read them. It got no error.

**Cause.** The [marks](../accepted-losses.md) of what is gone covered all tombstones in compacted files, also those still kept. That suits only a reader that has seen nothing.

**Fix.** They cover only dropped tombstones. The server gives the wider mark to a reader that says it is new, as it did before.

**Test.** `DroppedTombstonesTest.aResetToWhatIsKeptAcceptsNoTombstoneThatIsDroppedLater`.

**Cost.** A client of 0.4 neither says that it is new nor commits marks, and no group commits marks until an upgrade has ended. These can be told of a tombstone that expires before they reach it, though they never saw its value.
