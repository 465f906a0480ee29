# Waking without history

All figures are simulated, from `ScaleTest` with 1,000 nodes.

**Problem.** The loss of the leader's rack stalled publishers for 692 ms, against about 220 at smaller sizes. The log showed one takeover of 553 ms, which
is about the archive's interval. The test's cache of 1 MiB holds less than that at this size, so we ran it with the default 16 MiB for the first time. The stall fell to 447 ms, but
the test **failed**: the busiest parent sent 72 MB of epochs in a second, where the limit is 52 and the steady rate 29.

**Wrong guess.** We took it for the new standbys of the 20 shards that are balanced after the start, and so for a fault of the test's timing. Counted second by second,
the moves were over two seconds before the traffic rose, to 72, 53 and 39 MB. A node that wakes asked for every epoch that its parent had, though
a reader at the tail needs only the last few. The small cache had hidden that. It is the storm of [102](102-why-all-readers-stalled.md) again, from
whichever nodes a reader or a relay wakes.

| Option | Why not |
| --- | --- |
| The parent sends only the last second | If the archive is further behind than that, the epochs in between are nowhere to be had until it catches up |
| The parent paces what it sends | The reader waits for the newest epoch, which comes last |
| Heartbeats carry the archive's end | It changes a message between versions, for a rare event |
| **The node asks the root where the archive ends, and follows from there** | |

With that (33370a7) the parent sent 29 MB, and the stall was 451 ms. A node with a shard or a standby, or at the top of the tree, still takes everything, since shards
replay from their checkpoints.

**The cost.** Waking takes a round trip to the root more. While the root has no leader, a node waits up to 5 s before it asks for everything as it used to, and
its reader meanwhile tries other servers.

**Not traced.** One takeover still takes about 0.3 s at this size.
