# A reader whose polls never waited got nothing, and a task in a poll could wait for itself

**Fixed** before any release. An independent test on real processes found both in [the lent loop](../cost-of-a-frame.md).

**How it showed.** A client's only reader polled with its interrupt flag set, got no message in 12 s, and was dropped from its group. And an `onNews` task that called the client hung for good, where 0.5 refused the call.

**Cause.** Such a poll took the loop and put it down without a turn, so the loop's own thread never found it idle. And the guard against waiting in a callback knew only the client's own threads.

**Fix.** Only a poll that will wait takes the loop, and the guard asks whether the caller runs a loop now.

**Test.** `PollingThreadTest`.
