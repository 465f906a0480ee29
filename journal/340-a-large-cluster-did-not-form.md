# 340. Why 725 nodes did not form

**Problem.** 725 nodes that started together had 97 leaders in 95 s and never formed, where release 0.1 formed 919 in 8 s ([260](many-machines.md#725-nodes-did-not-form)).

**Cause.** Each `/ready` took a report on every member from the root's leader, about 60 bytes a member, and opened a connection to each of five voters and three brokers. A node did so
even before it had joined. `bench/machines` asked every node 2.5 times a second, as an orchestrator's probes would, only faster. For 725 nodes that comes to 80 MB/s from the root's loop and
9,000 new connections a second at the voters. The leader's beats waited behind that. `/metrics` did the same, and asked about every group as well.

**The fix** has three parts.

- Probes and scrapes take a report that lists only the voters. A node asks the node from which it follows the view, on that connection, once for all who ask within 100 ms. Only the leader's node
  asks the root. A node that has not joined asks nobody.
- The leader gives full reports 20 µs a member apart, which is about 3 MB/s at any size, and refuses those that would wait for over half a second.
- Beyond 64 nodes, only voters report groups and topics in `/metrics`.

A shared answer can be older than the process that gets it, and would then call a restarted voter ready before it votes. So a voter is ready only by a report that lists its present incarnation.

**Measured** with `bench/machines --set shards=20`: five voters with four cores, and 544 nodes on 272 machines with one core, which also start two JVMs each. One run each, on the same machines.

| Commit | Leaders until the load began | Ready |
| --- | --- | --- |
| 1f2f79e7 | 43 in the whole run | 457 of 549, after 77 s |
| 3eee9855's change | 1 | All, after 20 s. All had first joined 3 s after the election |

So the quicker elections, the detector of slow nodes and the tunnels, whose first packet took 23 to 37 ms, were not the cause, and were left as they are. `PollingTest` counts what reaches the root.

**A wrong try.** To save machines we first ran 32 nodes on each of 22 machines. Those were 97% busy with JVMs alone, so nodes were declared dead all the time and neither commit formed. It showed nothing.

**Not built.** Pushing the verdict down the tree with the heartbeats is simpler, but an idle cluster would then commit a probe for every shard twice a second for ever.

**Also found.** When many nodes failed together, the leader declared each dead up to 14 times. Each verdict that was applied made it rebuild its list of live members, and forget the verdicts still in its queue. It now remembers them.
In the run above, 95 nodes were declared dead once while their machines were busy starting. All had joined again 7 s after the election.
