# Connections between nodes had no bound, and clusters of 725 and 890 nodes did not form

**Found by** runs on many machines ([340 and 344](../../many-machines.md)).

**How it showed.** The lead changed over 90 times, three leaders ran out of 20,000 file descriptors, and two stopped. In the simulator, with no load and no fault, the leader of 160 nodes had 603 connections for requests to the root while the cluster formed, and that of 480 had 1,611.

**Cause.** Each loop of each node connected to the root's leader itself, and `ConnectionLimit` counted only clients. Sockets that were handed to a loop that had fallen behind were not counted at all. That this is what used up the real leaders' files is inferred.

**Fix.** Beyond 64 nodes, the loops of a node's roles share one connection to the leader. And `NodeConnectionLimit` counts the two kinds of connection that every node may open to one, `ROOT` and `PEER`, from the handshake until the socket has closed. They are refused when 192 and 128 descriptors are left. A refusal for the root also ends the oldest such connection, so nodes take turns. The simulator applies the same class.

So a leader's connections still grow with the cluster, by one or two a node, but only up to what its `ulimit -n` allows.

**Test.** `NodeConnectionsTest`, in which 400 simulated nodes form with 384 descriptors each, `NodeConnectionLimitTest`, and a case in `TransportTest` on real sockets. No more than 480 simulated nodes were run, and no large cluster of processes.

**Cost.** In a large cluster a request to the root passes through one more thread. A leader that is short of descriptors ends shards' connections too, which delays publishers, and it logs a warning.

**Not built.** Passing requests along the view's tree would make the number constant, but a silent parent would then delay reports of failures.
