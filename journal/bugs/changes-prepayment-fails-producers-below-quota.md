# Java producers that use 60% of their quota wait ever longer, until their records expire

**Fixed.** Found by an independent test of [a fix for floods](rights-kafka-flood-fails-stored-records.md), which had caused it. No release had it.

**How it showed.** 24 producers each sent one record every 40 s. Their rounds took 22, 58, 79 and then 120 s, and 13 of 120 records failed.

**Cause.** A connection whose request had waited 6 s paid for five more, which never came. So each such request cost six times its size.

**Fix.** That change was undone, since failures within a quota are worse than doubtful outcomes far beyond it. To ask for a longer run of held requests first would only have moved the fault to producers with longer bursts.

**Test.** None in the project: the case takes minutes of real time, and its mechanism is gone.

**Cost.** The flood's bug is open again.
