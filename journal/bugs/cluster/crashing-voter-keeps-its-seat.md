# A voter that keeps crashing keeps its seat

**Found by** an independent test of storage.

**How it showed.** A voter that was down for 12 s of every 17 was never replaced, with a `voter.replace.after` of 20 s.

**Cause.** The leader forgot an absence as soon as the voter was back.

**Fix.** Absences add up until the voter has stayed for the whole delay, as a broker's do for `repair.delay`. Both now use `Absences`. The rule decides only when a replacement begins,
which is safe at any time, and it begins only while the voter is away. A new leader counts from zero.

**Test.** `FailingVoterDiskTest.absencesOfAVoterAddUpUnlessItStaysForTheDelay`.

**Cost.** A sound voter that is restarted several times in a row can lose its seat to a spare.
