# A drain of a stopped node skipped the check for enough brokers

**Found by** a test of the leads from a reading of the code.

**How it showed.** Of three nodes, one drained. A second was drained while it restarted, and publishing stopped.

**Cause.** The check ran only for a node that could take work at that moment.

**Fix.** It runs for every node that has the role and is not drained yet.

**Test.** `GoodCopiesTest.aDrainOfAStoppedNodeThatIsNeededIsRefused`.

**Cost.** It needs format 3. A dead broker can be drained only while f+1 others are up.
