# One throttled user's HTTP reads stopped every other user's reads on that node

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** A user with `read.rate=20KB` opened 20 reads. Another user got no answer in 40 s.

**Cause.** A reader fetches ahead as soon as it opens, but made way only after it had sent something.

**Fix.** It also frees its buffers while it waits for its quota.

**Test.** `UsersLimitsTest.throttledReadsHoldUpNoOtherUserAndGet429InTheEnd`.

**Cost.** While memory is short, throttled readers fetch their messages again.
