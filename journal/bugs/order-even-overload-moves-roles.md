# On equally thin links that ordering itself fills, the lead and shards move, and running nodes are declared dead

**Open.** A review of the project's records found that the manual promised otherwise. Nothing acknowledged is known to be lost, but publishing slows down or stalls.

**What to do.** Give voters and sequencers faster links, or raise `failure.timeout` and `root.election.timeout`.

**How it showed.** In the simulator, 400 publishers overloaded links of 0.5 and 2 MB/s for 12 s, in 32 combinations of f, roles, kind of queue and message size. Something moved in 20, and a node was listed as slow in 17.
At worst there were 20 to 30 verdicts, or no status for a minute afterwards.

**Causes.**

1. Fixed: a node whose queue outlasted a round of measuring answered some voters and not others, which passed for broken links. Now a silent link counts only if each of its ends is prompt on another.
   Where all nodes have the same roles, none is listed any more in those 16 combinations.
2. A leader or owner that is no broker is compared with idle voters, and is found slow.
3. A burst of descriptors, entries or checkpoints can fill such a link for longer than the timeouts. Beats and pings wait behind it, and each election or move causes more bursts.

**What failed.** With findings of slowness switched off, roles still moved in 15 combinations, so no better comparison can end this. With the first fix something still moves in 19.
Every sender would have to keep its queue shorter than the timeouts.

**Since the [gate for remedies](../remedies.md)** the 32 combinations have 25 verdicts in place of 42, and as many changes of leader. Shards are also no longer gathered on the successor of a leader that they made slow, which took one combination from 39,000 acknowledgements to 99,700.

With f = 2, tiny messages and 0.5 MB/s, acknowledgements still stop for up to 10 s, also with more patient voters. Senders repeat themselves into the full links: while nothing is ordered, brokers send 1 MB/s of frames to the shards for 0.2 MB/s of new batches,
and the leader queues 1.3 MB/s of appends. The rate at which slices ride in the root's log is a constant, 16 times such a link.

**Test.** `EvenOverloadTest.nothingMovesWhileOrderingFillsThem` is expected to fail. `noneOfEqualNodesIsListed` shows the first cause.
