# A spare that had started beside the old disks stopped at every start once the latest were back

**Found by** an independent test of the fixes for rollbacks, on real processes.

**How it showed.** Brokers with the default roles were restarted while the log was stopped for a rollback. With the voters' latest disks they stopped at each start, and were advised to empty their folders.

**Cause.** Each had stored the old root's roster, which forks from the latest disks' log. A roster counted as a log that must be left untouched.

**Fix.** A roster of a root that was stopped for a rollback is dropped when it meets a leader or a majority that it forks from. One from before the stop still reports what it has seen, since that root may have ordered messages.

**Test.** `TwoTimelinesTest.aSpareThatStartedBesideTheStoppedRootGoesOnWithTheLatestDisks`.

**Cost.** None.
