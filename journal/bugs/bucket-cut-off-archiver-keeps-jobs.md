# The archive is stuck while its archivers cannot reach the store, though other nodes can

**Fixed.** Archivers that keep failing give way to other nodes.

Suspected by an independent test of crashes. With one archiver, nothing was archived in 40 s.

**Cause.** The planner did not note whose jobs failed.

**Fix.** A node that fails at work which has been in trouble for 5 s is the last choice for a minute.

**Test.** `StoreFaultsTest.sequencersStandInForAnArchiverThatCannotReachTheStore`.

**Cost and limits.** After a short outage of the store, sequencers may archive for up to a minute.
