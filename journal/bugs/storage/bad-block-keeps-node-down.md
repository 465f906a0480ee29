# One unreadable block kept a node from starting

**Found by** an independent test of storage.

**How it showed.** The first block of an open segment's file gave an I/O error. The node stopped at every start, and after a stop of all nodes the cluster waited for it.

**Cause.** A start read the header of every open file and let any error out. A journal was read in one piece, and its replay ended at the first file that failed.

**Fix.** Such a file is left alone and named in the log, so its copy is missing and is repaired. It is not deleted, since the error may pass. A journal is read by blocks, and one that cannot be read counts as damage. A replay completes every copy that it can before it reports a failure.

**Test.** `DiskErrorsTest.aBadBlockKeepsNoNodeFromStartingOrFromUsingItsLog`.

**Cost.** The unreadable file keeps its space until an operator deletes it.
