# Warming a node up before it joins

## The problem

A node that restarts under load raises the p99 for seconds, and a rolling restart should have no stall over 100 ms. Every acknowledgement waits for its slowest replica, and a new JVM
loads and interprets its code. We took that for the cause.

## What was built

[The patch](alternatives/warm-up-before-joining.patch) starts three nodes and a client inside the starting process, on loopback sockets and real files, and publishes and reads for 3 s. That runs
the code of a leader, a follower, a standby and a replica, on any JDK, with no archive to build or ship ([91](91-a-new-leaders-cold-code.md) has the cost of one). It does so only if a seed says that the cluster
is serving, so it never delays a recovery.

## The result

`bench/rolling-restart --rate 200000 --max-stall none --set warmup.seconds=N`, five nodes on one disk, JDK 25, an idle 32-vCPU machine, on top of c6436a4. Each warm-up ordered 33,000 to 49,000 batches.

| | Longest stall | The highest p99s of one second, from the first restart on |
| --- | --- | --- |
| No warm-up | 151 and 168 ms | 131, 87, 65; and 115, 108, 81 |
| 3 s | 395 ms | 381, 375, 141, 95, 88 |
| 3 s, a second run | The load ended before the last restart did | One warm-up took 8 s, for a reason that we did not find |

The bad seconds still come about when a node joins, though it has run its hot paths tens of thousands of times by then. **So cold hot paths are not the main cause, or the warm-up adds as much as it takes away.** Its own
files share the one disk here, and are deleted just before the join. What a joining node does to that disk (its journal, the root's log, repair) is the next suspect. It was not traced.

It is not in the product: it showed no gain, and keeps a node away for 3 s longer. **The aim is missed**, at 151 to 168 ms.
