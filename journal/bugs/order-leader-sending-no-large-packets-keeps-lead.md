# A leader whose large packets reach no follower commits nothing, and keeps the lead

**Fixed.** `BrokenLinksTest` found it, in 3 of its 378 cases. Nothing was acknowledged for the rest of the run.

**Cause.** The leader replaces a silent connection, and its beats pass on the new one until the next entry blocks it. A follower that needs the leader's image hears every beat, and so refuses to elect another.

**Fix.** A leader steps down when it has committed nothing for 1.5 s, the followers that it needs keep missing beats or refusing entries, and the others are a majority. It does not stand for 2 s, since its log is the longest.
A hand-over would not do, because the successor must have the whole log.

**Test.** `BrokenLinksTest.publishingResumes`, with `strandedLeaders`.

**Cost.** None for followers that only wait for their disks, which miss and refuse nothing.
