# If more than f disks garble a torn block in one power cut, acknowledged messages in it are lost

**Found by** a review of storage ([150](catalog-and-repair.md)). The manual excludes such disks.

**How it showed.** In the simulator at f = 1, the power fails while both brokers append to the block that holds an acknowledged message. If each torn byte is old or new, the message is read afterwards. If both disks fill the block with noise, the log stops, and says that a segment has lost all its copies. Real power cuts have not shown it.

**Cause.** An append rewrites the 4 KiB block that holds the end of the previous one, on all copies at once. The journal and the root's log do the same.

**Open.** No fix has been built. The rule that one must keep is that no write touches a block which holds the only durable copy of confirmed bytes.
Four places break it: an append to a segment's file, the truncation at its sealing, the journal and the root's log. These designs were worked through:

| Design | Fits | Against it |
| --- | --- | --- |
| Begin each sync's bytes at a new block | The journal and the root's log, whose space is reused | In segments, small messages would take up to 40 times their space, and `retention.bytes` would keep that many fewer |
| Journal the confirmed part of a segment's last block with its first entry in each journal file, and write the segment's file only after the commit | Light loads, at no further sync | Heavy loads, the system lane and the smallest segments have no journal |
| The writer pads a chunk to a block | Heavy loads, whose chunks are large | The replica decides what is heavy, and not the writer |
| Each sync also writes the last block to one of two slots at the front of the file | Every load, at one more write for each sync | Segments' bytes move in their files, so there would be two layouts |
| Save the last block in a file beside the segment before each rewrite | Every load, with the same layout | Twice the syncs under a heavy load |

**Test.** `GarbledBlockTest.theMessageSurvivesIfBothDisksGarbleTheBlock`, expected to fail, beside its control.
