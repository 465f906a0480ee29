# With a long election timeout, a restarted voter was seated slowly

**Found by** `StarvedVotersTest.aRestartedVoterIsSeatedSoonHoweverLongTheElectionTimeoutIs`, when other changes shifted its timing.

**How it showed.** With `root.election.timeout=30s`, a voter that had restarted had no vote for 10.1 s.

**Cause.** The leader took one of the three steps of seating at each tick, which is a tenth of that timeout.

**Fix.** It takes a step at least every 250 ms.

**Test.** That one, unchanged.

**Cost.** None.
