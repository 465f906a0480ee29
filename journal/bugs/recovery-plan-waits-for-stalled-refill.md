# A recovery's plan waits for minutes when an object is lost and the topic index has stopped

**Fixed.** It goes on after about half a minute.

Found by `RepeatedLossTest`, on seed 21, when another change shifted its timing.

**Cause.** The plan waits while a lost object is copied again from the brokers. That job made no progress, since the index was waiting for the recovery. Each of its three attempts could take two minutes.

**Fix.** Such a job gives up after ten seconds without progress.

**Test.** That seed, at the timing that showed it. No test stages the case directly.
