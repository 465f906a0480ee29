# How does every node of a large cluster learn of a change?

## 16. Spreading the view

### The problem

Every node caches members, shards and unclosed segments, and a failover waits for the new owner to see it. With 1,000 nodes
the leader cannot tell each one. All figures here are simulated: the simulator counts frames and charges nothing for CPU.

### Options

`mvn -pl weft-testing -am test -Dtest=ControlScaleTest` runs membership alone, with eight shards that propose every 10 ms.
The figures are the busiest node's, on `PEER` and `ROOT`.

| Option | Nodes | Frames a second | Connections |
| --- | --- | --- | --- |
| All follow the leader (`alternatives/flat-views.patch`, a07a14f) | 50 | 2,788 | 69 |
| | 200 | 5,797 | 219 |
| A tree with 16 children (c0a886b, `-Dweft.nodes=1000`) | 50 | 2,119 | 35 |
| | 1,000 | 2,437 | 51 |

With 1,000 nodes, all knew of the loss of the leader's rack after 300 ms. The tree's cost shows when a parent dies with the
others: its children wait one timeout, and we have seen 550 ms. Gossip was not built, because the epochs need a tree anyway.

A view is a persistent map (PCollections), so a change does not copy some 10,000 open segments on each node. Copying was
not measured.

### The shape of the tree

Places go by rank among all members, dead ones included. Ranking only the live ones would move nearly every node at each
failure. A parent has a lower id than its child, so nodes with different views cannot form a cycle.

At first an orphan climbed to its grandparent, and the leader's node kept children of its own. `ScaleTest` failed on that:
from 25 to 50 nodes the busiest node's epoch bytes grew 3.6 times, with 31 connections, where the shards only doubled.
Sharing those children out among siblings gave 2.2 times and 18 connections.

### The whole system

`-Dtest=ScaleTest -Dweft.sizes=50,200,1000` at 6653682, before that last change. Each node takes 20 batches a second, and
there is a shard for every 25 nodes. The load comes from three client machines, and its readers read everything.

| Busiest node: frames a second / connections | 50 nodes | 200 nodes | 1,000 nodes |
| --- | --- | --- | --- |
| `PEER` | 1,020 / 41 | 1,171 / 44 | 1,890 / 47 |
| `ROOT` | 2,475 / 7 | 8,403 / 35 | 34,495 / 103 |
| `RAFT` | 8,199 / 8 | 13,931 / 8 | 15,904 / 8 |
| `SHARD` | 1,400 / 33 | 2,083 / 39 | 11,500 / 242 |
| `STORE` | 538 / 8 | 783 / 10 | 2,771 / 21 |
| `EPOCHS` | 2,548 / 31 | 3,076 / 32 | 5,939 / 64 |
| `FETCH` | 2,384 / 54 | 5,022 / 209 | 5,498 / 952 |
| Longest wait when the leader's rack is lost | 267 ms | 767 ms | 890 ms |

What broke first was `EPOCHS`, with a frame for each epoch and child: 85,696 frames a second at 200 nodes, until epochs were
sent a few at a time. Next would be `FETCH`, because a node that assembles the whole log connects to every broker, and the
bytes of `EPOCHS` (45 MB/s at 1,000 nodes), because every node gets the whole index.

The run at 1,000 nodes has two flaws. We stopped it after ten minutes, before the checker's verdict, so promises were checked
up to 200 nodes only. And its shards had been placed on the first nodes to join, and were still moving one at a time, which
may explain the longer wait. The first placement now waits while nodes are arriving. The run was not repeated.

## 65. A thousand simulated nodes

All figures here are simulated, from `ScaleTest` at 2a81bf0 unless another commit is named. Today's table of traffic is in
[docs/scale.md](../docs/scale.md).

### What broke, in the order found

1. **The epoch tree.** Each parent sent one frame for each epoch to each child: 33,000 frames a second at the busiest of 50
   nodes and 86,000 at 200. Parents now rest between sends, and only nodes with readers get each epoch at once. That left
   2,950 and 2,371, and 3,502 at 1,000 nodes.
2. **The test itself.** It demanded a new acknowledgement of 2,000 publishers one after another, 20 ms each, while the load
   ran on. It now asks all at once, under one deadline in place of one each.
3. **The stall after a lost rack** was 302 ms at 50 nodes, 781 ms at 200 and 902 ms at 1,000 (5d6e5c2).

For the third, our first guess was that a new leader must hear the accusations afresh. The log disproved it: 24 of the 25
nodes were declared dead together, soon after the election. But one takeover took 506 ms, which is the archive's interval. The
simulator gives index servers 32 KiB, so the burst after the stall seems to have pushed out epochs that the new owner still
needed, and it waited for the archive. With 1 MiB and no other change, that takeover took 0 ms and the stalls were 301, 296 and
333 ms. The default is 16 MiB. The test keeps the tiny cache, since that path should be exercised too.

The same can happen for real once half a second of epochs outgrows `index.cache.bytes`. The cost is time, not safety.

4. **Epochs for nobody.** Every node got every slice. Now only the first 16 and those with readers or standbys follow (a7d81dd,
   132f6aa). The busiest node here hardly gains, since this test's readers and standbys keep most parents awake.
5. **The root's connections** grew from 7 to 162. Of those at 1,000, 69 were replicas that had asked once about a closed segment and then
   idled for 2 s. A rare caller now closes after 100 ms (6563f67), which left 102.
6. **Connections for fetching** went from 54, 240 and 1,100 to 59, 431 and 1,625 between two runs half an hour apart, while the read side was
   being changed (762a6d4). That fails the test at 200 nodes. The lost rack's stall at 1,000 went from 248 to 693 ms. Both were traced later: the first
   below, and the second in [103](epoch-log.md#103-waking-without-history).

### What would break at 10,000

This is extrapolation from 33370a7. Nothing was run at that size.

| What | At 1,000 | At 10,000 |
| --- | --- | --- |
| Epochs: every node that follows gets every inline slice, and a parent sends them 16 times | 29 MB/s at the busiest node, for 20 batches/s a node | 290 MB/s, which is a whole link. This goes first. Lowering `shard.inline.bytes` trades it for a third sync. The leader feeds 16 nodes even with no reader, so the cure is a smaller fan-out at the top |
| Shards, at one for 25 nodes | 40 | 400, beyond the limit of 256. A run of eight brokers for each of 1,024 buckets also reaches only 8,192 brokers |
| Resends where a few brokers are full ([104](flow-control.md#104-a-few-full-brokers-among-many)) | Waits were still rising after 14 s, at 76% of the links | Likely at a lower load, since the fullest neighbourhood of ten times as many is fuller |
| The root's loop | 43,000 frames/s | About 430,000, on one thread |
| Whoever assembles the whole log connects to every broker | 1,007 connections | About 10,000 for each feed server and direct reader. A first ring of relays bounds how many do so, but not how many each has |
| The view holds every member and open segment on every node, and finding a parent takes time in proportion to it | | A mass restart costs each node work that grows with the square of the cluster |

### Feed loops multiplied the connections

Giving a broker up to four loops for filtered reads made `ScaleTest` fail: 59, 431 and 1,625 connections for fetching at 50,
200 and 1,000 nodes. Each loop that pulls stripes connects to every broker. A broker now pulls on at most 256 divided by the
number of nodes, and the figures are 59, 241 and 1,032 (bad5014). The large sizes are not in CI, so this went unseen for an hour.

## 256. A ratio that had become chance

`ScaleTest` let the busiest node's traffic in one second of one run grow threefold from 25 nodes to 50. It failed at 2cf31e3 on the index, and at
8d9ccb8 on the root. With gathered shards no proposal crosses the network, so the root got 2 to 14 requests in that second, and over six seeds the
ratio of its bytes ran from 0.5 to 3.5. Over ten seconds it was 1.8 to 2.1. The ratio for epochs depends on where the readers land, since the busiest
node feeds from three to eight others.

The test now sums five seconds of three seeds, with the same bound, for gathered and for spread shards. The highest ratio is 2.0 and 2.4.
Chance is reduced and not gone: of the seeds 4 to 6, 7 to 9 and 10 to 12, the last three give 3.2 for epochs.
