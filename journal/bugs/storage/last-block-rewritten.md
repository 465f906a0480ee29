# If more than f disks garble a torn block in one power cut, acknowledged messages in it are lost

**Found by** a review of storage ([150](../../catalog-and-repair.md)). The manual excluded such disks.

**How it showed.** In the simulator at f = 1, the power fails while both brokers append to the block that holds an acknowledged message. If each torn byte is old or new, the message is read afterwards. If both disks fill the block with noise, the log stops, and says that a segment has lost all its copies. Real power cuts have not shown it.

**Cause.** An append rewrites the 4 KiB block that holds the end of the previous one, on all copies at once.

**Fix.** No write touches a block which holds the only durable copy of confirmed bytes. Six places did. The layout of segments, and all that goes over the wire, is as it was.

| Place | Now |
| --- | --- |
| The root's log | Zeros fill each record to the end of a block. They are inside the record, and every release ignores them |
| The journal | Each commit begins a block. That is version 2 of its files, so there is no journal before format 3 |
| An append to a segment | Through the journal, the first entry in each journal file brings the block's confirmed bytes, and the segment's file is written after the commit. Any other append first saves them in a tail file, which is a journal of one entry. Older releases ignore those |
| The truncation at sealing | It saves the block in a tail file too |
| The replay | It writes only blocks that the medium has wrong. It also covers sealed copies, since an append that came too late to count may have rewritten their last block |
| A repeated backup | It extended the files that the last one counted on. It now writes a new file and renames it |

Why this is right in every case: from before a block is made dirty until after it is synced, one journal file or tail file has all its confirmed bytes. That holds across a kill too, since a start syncs every copy that such a file names before it empties the file.
A block that the replay finds wrong was dirty, so a file that has not been emptied still covers it, and the power may go again. A block that it finds right may have later bytes that are nowhere else, and is left alone.
A garbled first block takes the file's header with it, so entries name the file. A name is never used for two segments in one process, nor while an entry has it.

What remains: a block that can no longer be read at all, or a disk that harms blocks which it was not writing, counts as one of the f. The file system's own records are its own matter.

These designs lost:

| Design | Against it |
| --- | --- |
| Begin each sync's bytes at a new block in segments too | Small messages would take up to 40 times their space |
| The writer pads large chunks to a block | It would spare heavy loads the further sync, but the replica still needs a rule for all other appends, and for older writers |
| Two slots at the front of each file, written in the same sync | Two layouts, and a damaged header would no longer say which. 20 KiB more for each segment |
| Slots beyond the end of the file | An append can overrun them, and a search for them could be fooled by a message |
| Truncate only at the end of a block | It was built. It takes no more of the disk, but files of small segments looked an eighth larger than `retention.bytes`, and `KeepingTest` failed |

**Test.** `GarbledBlockTest`, `LogFileTest`, `DiskStoreTest` and `BackupTest.aPowerCutThatGarblesARepeatedBackupLeavesTheLastOneWhole`. The simulator's seeds from 1,000,000 on have every disk garble, with power cuts in writes and in replays everywhere: 400 of them passed, and without the tail files 2 of the first 20 fail.
A test in `HiddenDamageTest` had f disks garble, and asked that something was repaired. Now all disks garble in it, and nothing may need repair.

**Cost.** An append that the journal does not take has two syncs in a row, where it had one. That is every append under a heavy load, those of slices, checkpoints and the epoch log, and all during an upgrade.
The main job still holds 500,000 messages a second, with the same cores. In three runs of 20 s in turn, its ack p50 was 17.6, 8.7 and 9.5 ms against 6.4, 7.4 and 9.3, and its p99 334, 36 and 50 ms against 14, 81 and 84. At 5,000 single messages a second nothing changed.
A sync of the root's log takes at least 4 KiB of its file, so [snapshots come sooner](root-log-fill-keeps-small-disk-full.md). A repeated backup copies the segments that have grown once more, locally.
