# 340. Why 725 nodes did not form

**Problem.** 725 nodes that started together had 97 leaders in 95 s and never formed, where release 0.1 formed 919 in 8 s ([260](many-machines.md#725-nodes-did-not-form)).

There were three causes, and each hid the next.

## 1. Probes

Each `/ready` took a report on every member from the root's leader, about 60 bytes a member, and opened a connection to each of five voters and three brokers. A node did so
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

A tunnel's first packet took 23 to 37 ms. `PollingTest` counts what reaches the root. We took this for the whole cause, which was wrong.

**A wrong try.** To save machines we first ran 32 nodes on each of 22 machines. Those were 97% busy with JVMs alone, so nodes were declared dead all the time and neither commit formed. It showed nothing.

**Not built.** Pushing the verdict down the tree with the heartbeats is simpler, but an idle cluster would then commit a probe for every shard twice a second for ever.

**Also found.** When many nodes failed together, the leader declared each dead up to 14 times. Each verdict that was applied made it rebuild its list of live members, and forget the verdicts still in its queue. It now remembers them.
In the run above, 95 nodes were declared dead once while their machines were busy starting. All had joined again 7 s after the election.

## 2. Asking for the leader

On 1,000 machines at d1e0ff19, 890 nodes had 92 leaders in two minutes. 665 were ready at some time, and no client could open a publisher. A commit took 115 to 155 ms, though a sync took 2.

A node in doubt asked three voters for the leader, each on a new connection, two to thirty times a second, and every new leader made it start again at the quickest pace. For 890 nodes that is over 5,000 connections a second, through tunnels
that cost a voter's processor for each packet. Commits slowed, requests timed out, and each timeout was a new doubt and a second copy of the command in the leader's queue. This is inferred from those times and the code, and was not profiled.

- A node with no view, or with over 64 members, asks one voter at a time after its first round, half as often, and does not start again for each leader. One that hears the tree does not ask at all, unless it owns a shard.
- An entry carries up to 256 commands while many wait.
- From the fourth leader in quick succession, each doubles the followers' patience, up to eightfold.

These were tried together, on the same machines. All 890 then joined within 20 s, most within 10, and the second leader lasted 35 s. **Yet none became ready.**

## 3. The tree climbed to the leader

Three leaders in turn ran out of their 20,000 files, about 20 s after they were elected, and two of them stopped. The first had also been declared dead by its watchers, so the loop that answers pings and feeds the view was not keeping up.

When the leader's node is late for two seconds, all nodes stop their heartbeats, so every node leaves its ancestors. The last resort of each was the leader's node. With 890 children it cannot recover, and each that hears nothing
connects again. The logs do not say whose the sockets were, so this too is inferred. The status could add to it: if one of three brokers was still starting, it asked all 869.

Beyond 64 nodes, the last resort is now any node at the top of the tree. The status asks four times as many brokers in each step, until f+1 can store. `CrowdingTest` covers the tree and the asking.

**Measured.** The budget for 1,000 machines was spent, so this is 924 nodes on 77 machines with four cores, and five voters on machines of their own. One run each, the second while 63 other machines started.

| Commit | Leaders while it formed | Ready |
| --- | --- | --- |
| 60345d7a's change, with 2 and 3 | 4 | All 929, after 26 s |
| Its parent | 14 | 775 after 90 s, when it was stopped |

The first then took 10,000 messages a second. Its leader was killed, the slowest acknowledgement took 479 ms, and there was no violation. Live nodes were declared dead 472 times, on machines that started 12 JVMs each.
**It has not been run on 890 separate machines since.**

**A test that this upset.** With the random numbers shifted, one case of `SlowNodeTest` had a capped leader hand over just after its bound of a second. Its request to measure had waited in the very queue that it asked about.
The leader now starts measuring after one late tick, in place of two, when most voters are late at once. Twelve seeds of that case pass.
