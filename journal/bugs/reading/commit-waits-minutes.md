# In an outage, `commit()` blocked for 15 s more for each `commitAsync` before it

**Found by** an independent test that followed up suspected faults.

**How it showed.** With two of three nodes paused, a `commit()` after four asynchronous ones failed after 75 s.

**Cause.** Each commit's 15 s began at its turn.

**Fix.** A caller's time runs from its call, and waiting commits are merged. `close()` waits for those commits, and 3 s more for the leave.

**Test.** `MemberLifeTest.inAnOutageEachCommitFails`.

**Cost.** None. It needs a new client.
