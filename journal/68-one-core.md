# A node on one core

No machine with one core could be had at first, so each node was pinned to one core of a shared 32-core machine, over loopback. Others kept
that machine at a load average of 40 to 90, so times from different runs differ by a factor of two for no other reason.

## Why a shard's failover is longer there

On separate machines it took 1.2 and 1.8 s, both times on a node that had never run a shard ([66](66-separate-machines.md)). With 11 pinned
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

## Afterwards

`bench/scale small` is this set-up as a command. At 762a6d4 it gave 232 ms for a shard's owner and 549 ms for the leader, and a node took 171 MiB.
Real machines with one core came later, and brokers ran on them in 140 to 260 MiB ([69](69-a-thousand-machines.md)).
