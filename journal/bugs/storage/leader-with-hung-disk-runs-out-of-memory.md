# A leader whose root disk hung kept the lead and ran out of memory

**Found by** an independent test of the core, on real processes.

**How it showed.** The leader's `root.dir` was frozen under load. The followers committed without it, its heap grew by 5 MiB a second, and
after two minutes it stopped.

**Cause.** Every entry waited in memory for a write that never ended. A follower gets no more until it has confirmed, but nothing held a
leader back.

**Fix.** A leader that [has stored nothing for 5 s](voter-with-hung-disk-counts.md) hands over. It cannot be elected again until its
disk works, since a term must be synced.

**Test.** `FailingVoterDiskTest.aLeaderWhoseDiskHangsHandsOverThoughItIsNotReplaced`.

**Cost.** One change of leader. The entries of those seconds stay in memory until the write ends.
