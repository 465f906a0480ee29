# A recovery that gives up one archive segment empties a compacted topic whose messages the log still has

**Fixed.** What the log has of a lost file is copied again.

Found by an independent test of backup and recovery. The log had all 1,000 keys, and a reader of the topic got none.

**Cause.** The loss left the topic's `end` where it was, so the range still counted as copied.

**Fix.** The topic's end goes back to the file's start, or the log's. Its later files are copied again too, since they may have dropped the tombstones of values that come back. [The plan](../losses-as-ranges.md) decides that.

**Test.** `ArchiveLossTest.whatTheLogStillHasOfALostFileIsCopiedAgain` and `aFileThatIsPartlyTrimmedLosesOnlyThatPart`.
