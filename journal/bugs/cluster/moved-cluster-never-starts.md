# With a raised `failure.timeout`, a cluster whose addresses had changed never started

**Found by** an independent test of the operator's tools.

**How it showed.** After `weft admin settings failure.timeout=10s` and a restart at other addresses, every node stopped after 8 s with "already running", again and again.

**Cause.** A node waited for its old incarnation to be declared dead for 32 times the timeout in its own file. The leader went by the cluster's.

**Fix.** Before it gives up, `Joiner` asks the root for the cluster's timeout, and waits by that.

**Test.** `MovedNodesTest.aNodeAtANewAddressWaitsForAsLongAsTheClusterTrustsItsOldOne`.

**Cost.** With a long timeout, a second node with the same id takes that much longer to stop.
