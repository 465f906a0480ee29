# A drain that took `survives` to 0 said nothing if another broker was full

**Found by** an independent test of operations.

**How it showed.** Four brokers, one without room. `weft admin drain` of another took `survives` from 1 to 0, with no warning.

**Cause.** The command counted every disk as good.

**Fix.** It asks for the unfit brokers as `weft status` does, through `BrokerDisks`, so the two agree. If the answer cannot be had, it says so, and still succeeds, since the drain is done.

**Test.** `OperatorAdviceTest.aFullBrokerDoesNotCountTowardsWhatTheClusterSurvives`.

**Cost.** One more request after a drain.
