# A rollback over a time in which only groups committed was not found

**Found by** an independent test of [the fix for short rollbacks](rollback-unseen-by-running-brokers.md), on real processes.

**How it showed.** A group worked off a backlog while nobody published, and the voters were then started on a snapshot from before. Status said "ready", and the group went from 600 back to 100.

**Cause.** The leader changed the view only when the log's end had moved.

**Fix.** It does so after any slice that is not empty. Empty ones do not count, so an idle cluster writes nothing for this.

**Test.** `RecentRollbackTest.aRollbackOfOnlyAGroupsCommitIsFoundToo` and `anIdleClusterNotesNothing`.

**Cost.** The change of the view and the rename in each second now also go on while only groups are at work.
