# Accepting a rollback that forgets one message destroys all of a compacted topic

**Fixed.** Brokers keep the forgotten replacement, and a recovery lists it.

Found by an independent test of backup and recovery. None of 1,000 keys was left, though no broker had lost anything.

**Cause.** Of the segments that a root has forgotten, brokers spare only those with checkpoints.

**Fix.** After a root has gone back, brokers delete no forgotten segment until a job has found every listed file. Otherwise [the recovery](../losses-as-ranges.md) takes the replacements back into the catalog, and has them cut where the old root's files ended.

**Test.** `ArchiveRollbackTest.acceptingARollbackKeepsWhatWasCompactedSince`.

**Cost and limits.** A value that a forgotten message had replaced is gone, unless the log still has it. The plan names that range. Forgotten segments take room for longer.
