# Filtered reads at the cost of the bytes that are wanted

**The problem.** A filtered reader pulled every stripe from a feed server, which fetched the whole log. On twelve nodes, 2a076a4
gave 300 topic groups at 100,000 single messages a second a delivery p99 of 412, 422 and 713 ms, on 15 to 17 server cores. With
groups that share keys it was 269 to 331 ms at only 10,000 a second (`bench/point --nodes 12 --workload groups --rates 100000`,
and `--workload shared`; 32 cores, JDK 25, 3 s each). One reader of very large batches made brokers serve 27 times the log.

## The roofline

This is worked out, for 200,000 messages a second, 64 topics, 300 groups, 12 brokers and about 500 epochs a second. A message has
4.7 readers, so there are 940,000 deliveries a second. A group gets six messages from an epoch, nearly all from different brokers.

| For each delivery | Frames | Payloads on links | Hops after the order |
| --- | --- | --- | --- |
| Tags, then fetch | 2.2: a request, an answer and a sixth of a frame of entries | 1 | 3 |
| Standing subscriptions on K servers | 0.17, and those of K plain readers | 1 + K / 4.7 | 2 |
| Tags, with pushes ahead of the order | 1.2 | 1 | 1 |
| The same, all groups in one client | Those of one plain reader | 0.21 | 1 |

Two things follow. With a process for each group, a design either crosses one link or sends few frames: only a server that has
gathered all brokers' bytes can put six in a frame. And whatever the design, each application thread must be woken for each
epoch that has something for it: 150,000 times a second here, and up to 940,000 with groups of many members. In a profile of a
client with 300 groups, `Fanout.spread`, which then did the waking, had 64% of the Java samples.

## The designs that were built

Twelve machines with four cores, and one client machine with eight, with a round trip of about 2 ms. Each reader had a client of its own. The
build is 46e117a with [standing-subscriptions.patch](alternatives/standing-subscriptions.patch), and K is 4. Each cell is one run of 5 s, so only
large differences count. It gives how far delivery trails the acknowledgement at the median, in ms. Every delivery was checked.

| `weft bench --publishers 4000` with | 2a076a4 | Tags, then fetch | Standing | Tags and pushes |
| --- | --- | --- | --- | --- |
| 64 groups of one topic, 8,000 single messages a second | 6.1 | 5.5 | 4.5, 5.1 | -1.1, -1.1 |
| The same, 40,000 a second in batches of 64 | 9.9 | 3.4 | 5.1 | -0.6 |
| 16 key shares, 40,000 a second in batches of 64 | 10.4 | not run | 4.6 | -0.9 |

Delivery can come first, since the index reaches a reader in fewer hops than the answer reaches a publisher. With 300 clients
on the one machine at 10,000 single messages a second, its network was full with fetches and with pushes, and waits were seconds. The run
of standing subscriptions failed to start. In one client the same 300 groups trailed by -0.1 ms, and at 30,000 a second by 1.1. An earlier
run at 30,000, the first on that machine with groups, filled its eight cores and got 6,000 acknowledged. The cause was not found.

**Choice.** Tags with pushes. Standing subscriptions cross K + 1 links for groups that divide the log, and each of their servers
takes in the whole log, which no server can at 48 brokers. Striping them by position is what relays do already. They also do
nothing for a replay. Their one advantage is real: for single messages and hundreds of separate clients they need a seventh
of the frames. Relays remain for that, and the idea of one pass is kept in three places: the index server, the pusher and the client.

## Bytes

Five nodes on one machine, with readers that divide the log between them, each in a client of its own. It is what the nodes' counters say
was served and relayed, over what was published.

| `weft bench` with | 2a076a4's servers | Now |
| --- | --- | --- |
| `--batch 1 --topics 64 --read-topics 1 --readers 64 --read group --reader-clients 64` | 2.22 | 1.09 |
| The same with `--batch 64` | not run | 1.02 |
| `--batch 64 --read shares --members 16 --reader-clients 16` | 2.04 | 1.03 |
| The same with `--batch 1` | not run | 1.03 |

## Details that mattered

| Question | Answer |
| --- | --- |
| Where does a tag go? | A record's length needs 25 bits and its count 17, which leaves 22 in descriptors, holds and entries. Nothing grows, and old entries read as "anything" |
| Batches of several topics | At first they matched everything, and a reader of 1% of such a log received 1.9%. A Bloom filter, and no item for an unwanted batch in the middle of an answer, brought that under 1.5% |
| A key share of mixed batches | No tag helps, so it gets every entry: 1.8% for a share of 1.2%. Varints brought it under 1.7%. The replica still reads each batch once for each such reader |
| A replay of a rare topic | Tags alone skip its neighbours' bytes. Summaries could skip their entries too, and are not used: for a log of single messages of 1 KiB the index alone is over 2% of the bytes |
| A slow member of a shared tail | Copying each member's batches would bound its memory exactly, at 4.7 copies of the log. Members share buffers instead, and one that is behind gives them back |
| Who may join? | At first a reader within 100 ms of the end. Thirty groups of four members, on an overloaded machine, were sent 12 times the log in a run of 5 s. With a limit of a second it was 9 times on cold nodes, and 1.7 over 13 s, against 1.04 for exclusive groups. A member reads alone for a moment after each rebalance, which is the likely rest |

The reader of very large batches now makes brokers serve 452 MB of a 452 MB log. Through relays, and for clients of 2a076a4, a
batch is still fetched once for each stripe that it crosses.
