# A group that stood where its topic's kept messages began missed tombstones untold

**Fixed.** Found by an independent test of the archive.

**How it showed.** A group read 20 values. The log was trimmed, the topic was made compacted, and ten keys were deleted. The group got neither their tombstones nor an error.

**Cause.** The server took any reader at the first kept position for one that had seen no value.

**Fix.** A reader says so among its [marks](../accepted-losses.md). Otherwise only a position no later than the topic's creation proves it.

**Test.** `DroppedTombstonesTest.aReaderThatStandsWhereTheKeptMessagesBeginIsNotNew`.

**Cost.** A new reader that names that first position as a number is told of dropped tombstones. `fromStart()` is not.
