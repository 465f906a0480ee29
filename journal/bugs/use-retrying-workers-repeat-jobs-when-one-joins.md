# `RetryingWorker` repeats hundreds of jobs, out of their keys' order, when a worker joins

**Open.** Found by an independent test that followed the manual as a new user.

**How it shows.** The first worker did all 2,000 jobs, and the second did 473 of them at the same time. A key went back 150 times. Neither saw an error.

**To stage it.** Give one worker a backlog of 2,000 jobs of 20 ms on 20 keys, and start a second.

**Cause, from reading the code.** The recipe polls without a limit, so one poll holds the whole backlog. A member that does not poll for 5 s in a rebalance loses the moving slots. The recipe ignores `commitAsync`'s result and `FENCED`, and works through the rest of its poll.

**Fix to try.** Poll little at a time, and never work on a key that has been lost.

**Test.** None yet.
