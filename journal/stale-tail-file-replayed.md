# After a power cut, a tail file can put old damage back into a mended copy

**Found by** a review of [the fix for garbled blocks](last-block-rewritten.md).

**How it showed.** In the simulator, a copy with a damaged last block was sealed and then mended, and the power was cut. The start wrote the damage back. Real processes have not shown it.

**Cause.** Sealing saves the last block unchecked in a tail file, and empties that file without a sync.

**Open.** The copy is damaged again, which its checksums show, until it is repaired once more. The window ends when the kernel writes the tail file back, or the file is used again.
A sync after `JournalFiles.empty` in `TailFiles.truncate` fixes it, but then `BackgroundWorkTest.theRepairOfAWholeBroker` fails on one seed, with 30.9 against a limit of 26.8. Not tried: to sync idle tail files only before repair stores a copy.

**Test.** `JournalReplayTest.damageThatSealingSavedIsNotReplayedIntoAMendedCopy`, which is expected to fail.
