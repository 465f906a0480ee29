# Can the stall of a new owner, leader or restarted node be warmed away?

## 62. A rolling restart on real processes

The simulator showed a rolling restart within 250 ms. `bench/rolling-restart` tried it on five processes on tmpfs. Both
runs shared a 32-core machine whose load was between 50 and 140, so they are rough.

| Run | Flags | Result |
| --- | --- | --- |
| First | `--rate 20000 --seconds 90` | The slowest acknowledgement around each of the first three restarts took 918, 561 and 979 ms. The load ended before the fourth. A JVM took 11 s to start |
| Second | `--rate 10000 --publishers 200 --seconds 150` | All five restarted, with no error at clients. The longest stall was 231 ms |

The load and the machine differed between them, so the second does not show that the fix below shortened any stall.

### What the first run's logs showed

- Four of five restarted nodes were declared dead half a second after joining. The agent found the leader and joined while
  the main thread was still wiring the roles, before it answered pings. The simulator wires a node in one turn, so it could
  not show this. A node now joins only once it has started, and the second run had no such death.
- Each of the three slow restarts was the root's leader's. The lead went to the next id each time, which was the next
  node to be stopped. An election took 150 to 190 ms there. What took the rest was not found. The manual now says to stop
  the leader last, and the script keeps the harder order.

### A second look

At `d7d2fb9`, on 16 cores at a load of 57, the longest stall was 650 ms with no error. The logs showed that a leader gave up
its lead 18 ms after its last shard had moved, before the new owner had started, so the two stalls ran together. It also
waited for its next tick before it asked a successor, and once moved a shard because it found its own node silent. A node
now waits 400 ms between the steps, asks as soon as a follower has the whole log, and never suspects itself. The script
also started one `weft status` after another without a pause, which took CPU from what it measured.

One run after that, on tmpfs at 100,000/s and a load of 54 to 70, had no error and a longest stall of 328 ms. Its ack p50 was
16 ms, which shows how busy the machine was. That misses the 250 ms, and it was not repeated on a quiet machine.

## 68. A node on one core

No machine with one core could be had at first, so each node was pinned to one core of a shared 32-core machine, over loopback. Others kept
that machine at a load average of 40 to 90, so times from different runs differ by a factor of two for no other reason.

### Why a shard's failover is longer there

On separate machines it took 1.2 and 1.8 s, both times on a node that had never run a shard ([66](many-machines.md#66-what-stopped-weft-on-separate-machines)). With 11 pinned
nodes at e4e3715, at 150,000 messages of 100 bytes a second, it took 573 ms. `-Xlog:class+load` with times showed where:

| After the kill | What happened |
| --- | --- |
| 148 ms | The verdict. The watchers and the leader had each linked classes and lambdas for their first accusation |
| 277 ms | The takeover was done, after about 40 more on the new owner |
| 391 ms | It loaded the last class on the way to its first grant |
| 573 ms | The longest wait ended |

So our guess about first-run code holds for about 250 ms of it. The new owner was again the leader's node: with four shards on five
nodes it is the idle one, so it stands by for the first shard, and its one core then serves both.

Loading the classes ahead did not clearly help. Loading all of three jars at the start made forming the cluster take 10 and 13 s in
place of 7. Loading only the roles' packages, 5 s later (`alternatives/preload-classes.patch`), gave waits of 709 and 725 ms against
1,311, while the build without it had given 733 and 412 a few minutes earlier. That is noise, and lambdas cannot be linked ahead this way, so
it is left out. A cache of classes from a training run, which JDK 25 offers, is the next thing to try.

In the run with 1,311 ms, a second shard was moved off a live node that was only late in answering.

### Afterwards

`bench/scale small` is this set-up as a command. At 762a6d4 it gave 232 ms for a shard's owner and 549 ms for the leader, and a node took 171 MiB.
Real machines with one core came later, and brokers ran on them in 140 to 260 MiB ([69](many-machines.md#69-a-thousand-machines)).

## 91. A new leader's cold code

### The problem

At 550,000 messages/s a new leader of the root took 23 to 89 ms from its election to its first move of a shard, though a commit
takes about 5. Two nodes that had led before took 3 and 10 ms. A log of class loading showed why: the root's loop loads and links
about 170 classes and lambdas between the election and the planner's first turn.

### Options

| Option | Result |
| --- | --- |
| Load the classes at the start | Tried in [68](cold-code.md#68-a-node-on-one-core). Most of these are lambdas, which only running them links |
| Lead once in rehearsal, at the start | Not built. The leader's parts write segments and send to stores, so each would need a stand-in |
| Start the planner, the catalog's and the archiver's work later | Not built. It is about half of the cold time, and it would come back as a second, shorter stall |
| An archive of classes from a training run | Measured, below |

We merged the class lists of all nodes of one `bench/failover`, and dumped them on JDK 25 with `-XX:+AOTClassLinking`. The archive has 34 MB.
Then we killed the leader of a fresh cluster at 400,000/s on tmpfs, five times each in turn, on a machine with a load of 20 to 36.

| Median (range), ms | Without | With the archive |
| --- | --- | --- |
| From the kill to a new leader | 89 (68 to 131) | 60 (47 to 91) |
| Longest wait of a publisher | 191 (120 to 291) | 137 (106 to 217) |
| Longest wait of a reader | 153 (106 to 233) | 108 (92 to 180) |
| `weft cluster up` | 3,046 (2,763 to 3,243) | 2,379 (2,095 to 3,746) |

The election was quicker in every pair, by 8 to 40 ms. The stall was shorter in four of five, two of them barely, and its ranges overlap.

### The choice

It is not in the product. The launcher's own way of listing classes, from a command's first run, would not help: a node that has
never led has never loaded them. So a package would have to ship a list from a cluster that is trained under faults at every build, and
each machine would have to dump it for its own JDK. That is much plumbing for perhaps 30 ms of a stall that meets its aim.

## 192. Warming a node up before it joins

### The problem

A node that restarts under load raises the p99 for seconds, and a rolling restart should have no stall over 100 ms. Every acknowledgement waits for its slowest replica, and a new JVM
loads and interprets its code. We took that for the cause.

### What was built

[The patch](alternatives/warm-up-before-joining.patch) starts three nodes and a client inside the starting process, on loopback sockets and real files, and publishes and reads for 3 s. That runs
the code of a leader, a follower, a standby and a replica, on any JDK, with no archive to build or ship ([91](cold-code.md#91-a-new-leaders-cold-code) has the cost of one). It does so only if a seed says that the cluster
is serving, so it never delays a recovery.

### The result

`bench/rolling-restart --rate 200000 --max-stall none --set warmup.seconds=N`, five nodes on one disk, JDK 25, an idle 32-vCPU machine, on top of c6436a4. Each warm-up ordered 33,000 to 49,000 batches.

| | Longest stall | The highest p99s of one second, from the first restart on |
| --- | --- | --- |
| No warm-up | 151 and 168 ms | 131, 87, 65; and 115, 108, 81 |
| 3 s | 395 ms | 381, 375, 141, 95, 88 |
| 3 s, a second run | The load ended before the last restart did | One warm-up took 8 s, for a reason that we did not find |

The bad seconds still come about when a node joins, though it has run its hot paths tens of thousands of times by then. **So cold hot paths are not the main cause, or the warm-up adds as much as it takes away.** Its own
files share the one disk here, and are deleted just before the join. What a joining node does to that disk (its journal, the root's log, repair) is the next suspect. It was not traced.

It is not in the product: it showed no gain, and keeps a node away for 3 s longer. **The aim is missed**, at 151 to 168 ms.
