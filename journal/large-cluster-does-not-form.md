# Connections between nodes have no bound, and clusters of 725 and 890 nodes did not form

**Found by** runs on many machines ([340 and 344](many-machines.md)).

**How it showed.** The lead changed over 90 times, three leaders ran out of 20,000 file descriptors, and two stopped. In the simulator, with no load and no fault, the busiest of 40 nodes has 260 connections while the cluster forms, and the busiest of 160 has 669.

**Cause.** Every node connects to the root's leader itself, several times over, and `ConnectionLimit` counts only clients. The simulator's clusters do form, since it enforces no limit. What kept the real ones from forming is inferred, and an earlier change for it has not been run on that many machines.

**Open.** No fix was tried. Refusing nodes at a limit would keep them from joining, so a bound needs requests to the root to share a connection, or to pass along the tree that carries the view.

**Test.** `NodeConnectionsTest.noNodesConnectionsGrowWithTheClusterWhileItForms`, expected to fail. No more than 160 simulated nodes were run for this entry.
