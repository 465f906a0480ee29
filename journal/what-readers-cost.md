# What do 300 groups cost a cluster?

**The problem.** On 48 separate brokers a packet cost about 65 µs of a machine, and half of a client's packets were for reading. A paused leader delayed
deliveries by 766 ms, and acknowledgements by 453. On one machine, 300 groups [missed 20 ms](ways-to-read.md).

## Packets

`ReadCostTest -Dweft.brokers=48` simulates 300 groups with a topic and a client each, and 60,000 batches a second. These are packets a second, in one seed.
The rate of epochs was changed at the same time, which explains the first step of the second and third rows.

| What | Before | Change | After |
| --- | --- | --- | --- |
| The leader's Raft packets, 977 with no groups | 2,841 | Each heartbeat had led to a read barrier. A shard now asks at most every 50 ms | 1,150 |
| Epochs to brokers | 15,800, then 10,200 | Filtered readers keep to a quarter of the index servers | 2,500 |
| Entries to readers | 60,700, then 53,900 | Beyond 16 nodes an index server rests for each reader that it woke | 48,900 |
| Probes, in the half second after the leader is paused | 65,900, on 14,400 new connections | Only up to 8 brokers are probed | 24 |
| The longest delivery then, where an acknowledgement took 136 to 153 ms | 279 ms | An election renumbered the voters, and a fifth of the index servers turned to the old leader. They now keep their voter | 135 ms |

Pushes of single messages had rested for 1.5 ms at most, whatever the network. They now rest for up to twice an append's time. That was not measured by itself.

At 4 M messages a second, a paused leader still cost deliveries 1,192 ms and acknowledgements 709. A client was pushed 112 MB meanwhile, and its shared tail kept 32 for twelve readers.
So it dropped them, closed its connections and fetched everything again. The tail now has its members' room together. That is tested in the simulator only.

Pushes stay in clusters of any size. Fetching would open the same connections, and double the packets.

## One machine

With 60 groups that share keys among 372 threads, at 30,000 messages a second, going to sleep and being woken took 1.3 of the clients' 3.4 cores, or about 20 µs each time.
Delivering took 0.3. Only longer turns would cut that, and the bound leaves no room for them.

| Change | Why |
| --- | --- |
| A broker sends on four loops, which share one tail | One loop was 62% busy at 200,000 a second. And at 256 MiB/s a server was full, so at 400,000 a third of the groups would have been refused a subscription |
| A rest sets no timer unless somebody asks during it | Each frame had woken a client's loop twice |
| A commit joins its slots by words | It made two fifths of the bytes that the benchmark's threads allocated |

**Neither aim is shown, and nor is any gain in latency.** In both trials on 32 cores the host took up to a third of the processor time. Each cell is one window of 4 s, with the delivery p99 in ms and all cores used.
Publishing changed between the two builds as well.

| Load | c1c88299 | caef2c3e |
| --- | --- | --- |
| By topic, 200,000 a second | 1,488; 18.5 | 944; 16.5 |
| By topic, 300,000 and 400,000 | Fell behind | Fell behind |
| By key, 100,000 | 421; 18.5 | 289; 20.2 |
| By key, 200,000 | Fell behind | Fell behind |
| One reader, 400,000 | 296; 15.5 | 220; 11.8, on a calm host |
| 30 groups 60 s late, at 150,000 | The cluster was 7 s behind before they began | Did not end within 160 s |

Four loops had a quarter of the subscribers each, so turns came round sooner, and by key the feed's cores rose from 2.0 to 2.7. They now rest for each other's frames. That was not timed.

A third trial, at 747ea8ba, was starved too. By topic, 150,000 and 200,000 a second had a delivery p99 of 141 and 221 ms, and an ack p99 of 139 and 167. By key, 50,000 and 100,000 had 604 and 833. Higher rates fell behind.
In profiles, sleeping, waking and socket calls were over half of the feed loops, the clients' loops and the members' threads. No part of the readers' own code stood out, so nothing was changed.

## Catching up

**The index.** Thirty late groups of small messages spent more on scanning the index than on reading: 1.3 cores, on the loops that the tail needs. They took equal turns, so they never met.
Now one gives three turns in four to the last of those near behind it. In `OverloadedReadersTest` with 30,000 messages, ten scanned 277,510 entries before and 30,839 after. Giving all turns away could hold a new reader for minutes.

**The budget.** This is `BackgroundWorkTest.tenReplays`, as the ack p99 over its usual, for 30 seeds. I took the cause for the rate's overshoot, and was wrong.

| Change | Median | Worst | Over 1.5 |
| --- | --- | --- | --- |
| None | 1.28 | 1.76 | 2 |
| Slow growth near the rate that last did harm | 1.28 | 1.79 | 1 |
| Ranges of 64 KiB. The replays took half as long | 1.35 | 1.66 | 5 |
| That, with steps of 1 ms and a stricter signal | 1.38 | 1.79 | 7 |
| A rate of at most 1.5 times what is used | 1.25 | 1.54 | 2 |
| A session stays behind for 1.5 s, and a replica says that it holds a fetch. Kept | 1.27 | 1.55 | 1 |
| That, and new sessions are paced sooner while others are. Kept | 1.27 | 1.43 | 0 |

A trace in steps of 10 ms had shown bursts of 330 MB/s that no budget saw. One fetch near a segment's end, or a new connection, had made a reader count as caught up.
Fetches that are asked of two replicas still add about a quarter to the bytes.

**A lull.** `FeedTest`'s filtered replay took 205 to 508 ms over 16 seeds, where 480 are allowed. An idle budget grew once however long the lull had been: mending that gave 253 to 347.
One seed then took 490, since a broker with few appends needed a second to see a lull. The log's own pauses now tell it.

**A stalled client** stayed 3 s behind on 48 real brokers. That was **not reproduced**. A simulated one, with 130 MB/s on a link of 250, made up 2 s in 3.5 s, and in 4.5 s with three brokers at 6 MB/s.
Excusing less of a replica's slowness gained 0.2 s, and was dropped.

## A lone replay

It passed through up to three relays. A tree with a fixed top would end that, but all replays would share one link. Now the only reader of the whole log is told so, and follows each block's top.
