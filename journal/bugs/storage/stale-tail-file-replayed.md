# After a power cut, a tail file can put old damage back into a mended copy

**Found by** a review of [the fix for garbled blocks](last-block-rewritten.md).

**How it showed.** In the simulator, a copy with a damaged last block was sealed and then mended, and the power was cut. The start wrote the damage back. Real processes have not shown it.

**Cause.** Sealing saves the last block unchecked in a tail file, and empties that file without a sync.

**Fix.** Truncations keep one tail file to themselves, so the medium has at most the last one's block. That file is synced before that very copy is discarded, which every repair does before it adds the new one.
If the sync fails the file is deleted, and repair's sync of the folder makes that durable. So unchecked bytes can only go back into the file that they came from, which is why they need no checksum of their own.

A sync after every truncation fixes it too, but `BackgroundWorkTest.theRepairOfAWholeBroker` then fails on one seed, with 30.9 against a limit of 26.8.

**Test.** `JournalReplayTest.anOldTailFileIsNotReplayedOverIntactRecords`.

**Cost.** One more file of up to 8 KiB, and a sync when the copy that was last truncated is discarded.
