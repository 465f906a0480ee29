# Two recoveries took the same era, and the log that the second had given up came back

**Found by** an independent test of the operator's tools.

**How it showed.** Voters were recovered twice, the second time from a log that had missed the first. At the next cold start the
abandoned log won, and 100 acknowledged messages were gone.

**Cause.** A recovery takes the era after that of the best log heard, so terms did not tell the two logs apart.

**Fix.** Voters compare their logs' histories as well as their origins (`LogLineage`). Two logs of which neither goes on from the
other are never ordered by terms. The one that a leader or a majority outvotes is dropped if its history is also the older, and
otherwise its node stops.

**Test.** `ForeignFolderTest.aLogThatALaterRecoveryHasGivenUpNeverComesBack`.

**Cost.** None beyond the comparison of origins.
