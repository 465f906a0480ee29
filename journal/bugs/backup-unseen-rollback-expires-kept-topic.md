# A rollback of the voters that forgets only an admin's change goes unseen, and the old retention deletes the archive's files

**Fixed.** Brokers remember admins' changes as they remember messages.

Found by an independent test of backup and recovery. A retention was raised to `unlimited`, and the voters were then rolled back. The cluster went on, and deleted all 1,000 messages.

**Cause.** A broker noted the view on its disk only after messages or commits.

**Fix.** Each change that the `AdminLedger` makes sets the fact `NotedChange`, and brokers note that view too.

**Test.** `ArchiveRollbackTest.aRollbackThatForgetsOnlyAnAdminsChangeIsFound`.

**Cost and limits.** Each change by an admin changes the view, and syncs a folder on each broker's disk.
