# After a leader's clock was days ahead, the objects of failed jobs stay for days

**Fixed.** They also go once a leader has known of them for two minutes.

Suspected by an independent test of object storage. With 2,048 such jobs, the archive would stop.

**Cause.** They were due by the root's clock, which never goes back.

**Fix.** The planner counts its own running time too.

**Test.** `StoreFaultsTest.aClockThatWasAheadDoesNotPutOffSweeps`.
