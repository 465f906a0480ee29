# One host name that got no answer held up the lookups of all others

**Found by** an independent test of the fixes to voters, on real processes with a mock name server.

**How it showed.** The name server did not answer for one dead node. Status flapped between "ready" and "not ready" for good, and a failover took 11 s. The flapping came with our fix that calls absent nodes each second.

**Cause.** Each connection began its own lookup, on one of four threads. Calls to the dead node took all four, for 10 s each.

**Fix.** Connections to a name share the lookup that is under way, and each name that is being looked up has a thread to itself.

**Test.** `ResolverTest.namesThatGetNoAnswerHoldUpNoOther`. It fails with a lookup for each connection, on four threads or on any number.

**Cost.** A thread for each name that is being looked up.
