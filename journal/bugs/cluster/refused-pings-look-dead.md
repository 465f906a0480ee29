# A node that was short of file descriptors was declared dead again and again

**Found by** a reading of the code, and then in the simulator.

**How it showed.** Voters with few descriptors left had more than 64 connections from other nodes, as when a large cluster looks for its leader. The leader died. The new one declared all the others dead, every few seconds.

**Cause.** The limit on nodes' connections also refused those of new watchers, to whom a refusal is silence.

**Fix.** Pings have a lane of their own, which is never refused. Only three watchers and the leader ping a node, so the reserve covers them. Older nodes serve that lane like any other.
Taking a refusal for a sign of life was rejected, since it may come from another process at that address.

**Test.** `NodeConnectionsTest.aNodeThatTurnsOthersAwayIsNotTakenForDead`.

**Cost.** None.
