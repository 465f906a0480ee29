# How does an operator find the slow node?

Two slow disks once took the median from 9 to 244 ms, while the page said "healthy" and named no node. The cause showed only in each node's own histograms.

## The options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Show the root's list of slow nodes | It measures no disk, and only nodes that lead or own shards |
| Show whom writers avoid | That is a quick choice, which changes all the time under load. Nor can a writer tell its own link from the replica's link or disk |
| Compare the brokers' waits to store and to order | They show who suffers. A slow broker soon gets no batches at all |
| A rule in the page and one in Prometheus | The same logic twice, and none for `weft status` |
| The leader polls every node | Traffic that grows with a healthy cluster |
| **Each node reports its own timers while they are over 5 ms, and the leader compares** | A quick cluster sends nothing. Status, page and metrics all read one list, and nothing acts on it |

Two things that nodes did already are now timed. One is the test write of each disk, since writers leave a slow disk, which then has no other samples. The other is the watchers' pings.
Their round trips alone would miss a node that is short of processor time, whose pings leave only while it runs, so the tick's lateness is added.

The reference is the quickest quarter and not the median, which is itself slow with two slow disks of three. The 12 s are three test writes, so two unlucky ones name nobody.
They also cover the start and the end of a load, when an idle disk's last sample is up to 5 s older than its peers'.

## Runs

Five real nodes with one lane each, on a busy machine. A slow disk was a loop device whose file system was frozen for 150 ms at a time.

| Case | Named |
| --- | --- |
| Idle, for 70 s | Nobody |
| Single messages without a rate for 35 s, at 372,000 a second | Nobody |
| Batches without a rate for 35 s, at 431 MB/s on one shared disk, whose syncs took 22 ms | Nobody |
| Two slow disks, idle or at 2,000 messages a second | Those two, in `disk` and `root-log`, after 12 to 14 s, and for about 7 s after the end |

`SlowStagesTest` has the same in the simulator, with slow links, a starved processor, stalls and an overload of thin links.

The stage `disk` is the mean over a node's disks, so it names no folder, and one slow disk among many busy ones can go unnamed.

Reports first went through the caller that nodes share, which retries and doubts the leader after a failure. Two cases of `SlowNodeTest.soItIsIfTheLeaderIsABrokerToo` then failed, so reports got a
connection of their own, with no retry, and the agent's tick in place of a timer. That was probably chance: on 200 other seeds those cases fail 9 times with such reports, and 10 times with none.

An independent test delayed the synced writes of five real nodes by 130 ms to 12 s, and starved one. The right nodes and stages were named each time, and nobody for a single pause.
A first run delayed only `fsync` and `fdatasync`, which appends do not use. It named nobody at 150 ms, and the right disk at 4 s.
