# Accepting a rollback that forgets one message destroys all of a compacted topic

**Open.** The file that the old root lists has been deleted, and its replacement is deleted as forgotten.

Found by an independent test of backup and recovery. None of 1,000 keys was left, though no broker had lost anything.

**Cause.** Of the segments that a root has forgotten, brokers spare only those with checkpoints.

**What a fix needs.** Brokers that spare the archive's too, files that name their series and range, and a recovery that cuts them where the histories part.

**Test.** `ArchiveRollbackTest.acceptingARollbackKeepsWhatWasCompactedSince`, which is expected to fail.
