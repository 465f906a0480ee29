# A start deleted a repaired copy, and kept the bad file that it replaced

**Fixed.** An independent test of disk faults found it.

**How it showed.** One file could not be read, deleted or replaced, so its repaired copy stayed `N.open`. After a power cut in which the other broker lost its disk, readers got at most 16 of 6,000 messages.

**Cause.** A start took any `.segment` file for whole without reading it. It deleted the segment's other files, and dropped its bytes in extents.

**Fix.** A start keeps them all as [rivals](../failed-disk-calls.md). An import joins as a rival too. Before, it deleted the old copy and then itself, if closing its file failed.

**Tests.** `RivalCopiesTest`.

**Cost.** A start reads a whole file through if an extent still has leftovers of its segment, and keeps that extent until then.
