# A throttled GET got no answer, where 429 is promised after 30 s

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** After a message of 900 KB under `read.rate=10KB`, the next GET had no status line in 50 s.

**Cause.** The wait for the quota had no deadline.

**Fix.** A read that has sent no status after 30 s, and waits for its quota, gets 429.

**Test.** `UsersLimitsTest.throttledReadsHoldUpNoOtherUserAndGet429InTheEnd`.

**Cost.** None.
