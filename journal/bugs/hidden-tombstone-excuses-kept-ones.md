# A group that accepted a `DeleteRecords` kept a deleted key of another partition, and was not told

**Fixed.** Found by an independent test of [an earlier fix](hidden-tombstone-dropped-untold.md), which caused it. No release had it.

**How it showed.** A compacted topic got a second partition, and a tombstone in each. A floor hid the later one. After a cleaning and a trim, a group was reset to what is kept. It paused until the earlier tombstone had aged and gone, and then went on with no error.

**Cause.** The cleaning noted the hidden tombstone as dropped at once, so the topic's mark of dropped tombstones passed one that was still kept. The reset accepted that mark, which did not rise again when the earlier one went.

**Fix.** A moved key's hidden tombstone ages by the same rule as the others, in `Merge.keepsTombstone`, so it goes no sooner than they do.

**Test.** `HiddenTombstonesTest.aHiddenTombstoneExcusesNoEarlierOneThatIsStillKept`.

**Cost.** It stays in the files for `delete.retention.ms`.
