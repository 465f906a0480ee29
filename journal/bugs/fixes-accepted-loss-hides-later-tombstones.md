# A group that accepted one topic's loss was not told when another's tombstones were dropped later

**Open.** Found by an independent test of the fixes.

**How it showed.** A group had read ten values of a compacted topic, and was reset to `kept:` for a plain topic's loss. The keys' tombstones were still there, and expired before it read them. It got no error.

**Cause.** The [marks](../accepted-losses.md) of what is gone covered all tombstones in compacted files, also those still kept. That suits only a reader that has seen nothing.

**Test.** `DroppedTombstonesTest.aResetToWhatIsKeptAcceptsNoTombstoneThatIsDroppedLater`.
