# A tail file that was deleted, or has a bad block, is used until the node restarts

**Found by** a review of [the fix for garbled blocks](last-block-rewritten.md).

**How it showed.** In the simulator, a running broker's tail file was deleted, or a block of it became unreadable. A later power cut garbled the block that it was to keep, and that broker lost its copy.

**Cause.** A tail file stays open and is read only at a start. Writes to it went on succeeding.

**Fix.** The keeper reads each tail file from the medium once a second, by its name. One that fails is replaced before its next use, when no block depends on it.
Within that second the disk counts as one of the f, as it does for any damage that has not been found yet.

**Test.** None, since tail files are no longer written.

**Cost.** A read of up to 8 KiB for each tail file and second.
