# A named publisher resumed past messages that a recovery gave up with a topic's file

**Fixed.** Found by an independent test of the operator's tools. It takes the loss of more than f copies.

**How it showed.** A recovery gave up a kept topic's file from below the log's start. `weft publish --resume` then skipped those lines, and exited with 0.

**Cause.** [The fix for lost objects](salvage-name-resumes-past-lost-object.md) counted only holes in the whole log.

**Fix.** Every range that the plan names as lost counts for names.

**Cost.** Nothing says whose those messages were. So a name that only wrote other topics can go back too, as far as 0, and opens only once someone accepts repeats. The plan lists it.

**Test.** `ArchiveLossTest.norPastALostFileOfATopicUnlessTheLogHasIt`.
