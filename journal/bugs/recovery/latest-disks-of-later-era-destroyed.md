# After a rollback to before a recovery, the voters' latest disks were overwritten

**Found by** an independent test of [the fix that keeps a rollback's timelines apart](latest-disks-stop-themselves.md), on real processes.

**How it showed.** The voters were rolled back to before a recovery or an accepted loss, and then got their latest disks back one at a time. The first one's term took the others into its era, they began a
new history unasked, and that replaced the logs which had 500 acknowledged messages.

**Cause.** Leader terms were compared only between logs of one era. A log of an earlier era counted as merely behind, even that of the present leader.

**Fix.** A log of an earlier era forks from one of a later era if it has had a leader since the latter's last. The later one then stops untouched and reports the rollback. Whatever the clocks say, it follows no leader of an earlier era.

**Test.** `TwoTimelinesTest.norIfTheRollbackHasUndoneAnAcceptedOne`.

**Cost.** None.
