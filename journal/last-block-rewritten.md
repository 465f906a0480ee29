# If more than f disks garble a torn block in one power cut, acknowledged messages in it are lost

**Found by** a review of storage ([150](catalog-and-repair.md)). The manual excludes such disks.

**How it showed.** In the simulator at f = 1, the power fails while both brokers append to the block that holds an acknowledged message. If each torn byte is old or new, the message is read afterwards. If both disks fill the block with noise, the log stops, and says that a segment has lost all its copies. Real power cuts have not shown it.

**Cause.** An append rewrites the 4 KiB block that holds the end of the previous one, on all copies at once. The journal and the root's log do the same.

**Open.** No fix was tried. Padding each append to a block would cost small messages up to 40 times their space. Keeping the unfinished block in two slots that take turns would cost one more write for each sync. Both change the stored format and the write path.

**Test.** `GarbledBlockTest.theMessageSurvivesIfBothDisksGarbleTheBlock`, expected to fail, beside its control.
