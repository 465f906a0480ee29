# After `Weft.close()`, calls on an earlier `Log`, `Groups` or `Admin` hung for ever

**Fixed.** An independent test of clients' records found it: a thread that kept `weft.groups()` never returned from its next call.

**Cause.** The call was queued on a loop that had stopped, and its timeout would have run there too.

**Fix.** Every call from another thread begins in `Weft.start`, which now notes it with its loop. When the threads have stopped, all open and later calls fail. A check in each method would have missed calls that race with the close, and the later steps of a call.

**Test.** `ClosedClientTest`.

**Cost.** An entry in a set for each call under way. Publishes and polls do not pass there.
