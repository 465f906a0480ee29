# Tombstones go early if the archiver is held up between a cleaning and its commit

**Fixed.** It was a lead from [safe compaction](../safe-compaction.md), which the simulator showed.

**How it showed.** With a commit that was 12 s late, tombstones of 20 s were gone less than 19 s after their keys' values.

**Cause.** The job stamped the time at which it ended, but the values stay until the root has its result.

**Fix.** The job leaves the time open. The leader fills it in with its next `AdvanceTidyClock`, and plans no tidying of that topic before.

**Test.** `CompactionTest.anArchiverThatIsHeldUpAfterItsWorkShortensNoTombstonesTime`.

**Cost.** Up to half a second between two cleanings of a topic with tombstones.
