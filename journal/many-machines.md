# What breaks on hundreds of machines?

## 66. What stopped Weft on separate machines

The hardware is in [docs/scale.md](../docs/scale.md). This is the order in which things broke.

1. **Getting machines.** A request for 41 was refused. Ten minutes later we got 14, then 113 of 135 more, and a request for 105
   with four cores was refused. So 96 brokers was the largest size, on two cores, and there was no run near 1,000.
2. **The checker.** It kept a bit for each position and group, which would be 300 MB for each of 300 groups in ten minutes of
   Kestrel's load. It now keeps runs. This was worked out beforehand, not hit.
3. **New files.** With `retention.bytes = 4GiB` (9f4c547), 48 brokers had a p99 of 1,475 ms at 22,500 messages a second each, with
   processors to spare. Six brokers passed the same rate, but only in their fourth trial, by when trimming had begun. Appending
   gave 175 MB/s on these disks and overwriting 1,540. With 1 GiB, files are reused after 15 s, and 48 brokers passed 25,200 each.
   The commit changed too (78cabfc), so the cause is likely and not isolated. A cluster that never trims stays on the slow path.
4. **Filtered readers** passed only 215,000 positions a second while 480,000 were published, and no link or processor was full.
   A reader had at most ten stripes of 4,096 positions under way, so a stripe's 190 ms set the pace. A filtered reader now takes up
   to 64 (2bbfe51), and 480,000 held for ten minutes. At 640,000 they got 437,000, on new JVMs with the busiest broker at 92%.
   The cost is less credit for each stripe, and more idle pulls at the tail.
5. **A shard's failover grows with the load**: 494 and then 258 ms with 30 brokers at 600,000 a second and no readers, 1,180 ms
   with 48 brokers and 300 groups, and 1,810 ms with 96. **Not solved.** In the two long ones, the logs show the takeover itself done
   within 0.3 s of the verdict, so the time goes after it. Each time the new owner was the root leader's node, and only in the 258 ms
   case had it run a shard before. Our guess is uncompiled code on two busy cores meeting every broker's resends. It is untested.
   A second move of the same shard, to even the counts, turned out to cost as much ([101](flow-control.md#101-the-old-code-and-the-new-on-the-same-machines)).
6. **The tail at 96 brokers.** The p99 passed 100 ms at 21,000 a broker, where 48 had 67 ms, and the median went from 25 to 36.
   The voters were 74% busy against 59%, most of it in the tunnels. We did not find out whether they or the slowest brokers are the
   cause. More shards, on machines of their own, is the next thing to try.
7. **Relays and stripes.** One stripe is served by one relay, so at a low rate and a wide fan-out a large ring works one relay at
   a time. With 24 relays at 15,600 messages a second, the median delivery took 2,976 ms with the default ring, 5,190 ms with stripes
   of 64 positions, and 173 ms with rings of one. The default is unchanged, as it suits a log that is faster than one link.

### Before the second attempt

We went back to study 5 and 6, and to run 1,000 machines. Seven requests in an hour, for 4 to 25 machines, were refused, so
these were found without any. The eighth was granted and then grew to 1,000 ([69](many-machines.md#69-a-thousand-machines)), too late to fix what it showed.

8. **Herding**, found in the first runs' records and reproduced in the simulator, is the likely reason for stopping at 40% of
   the link, and may be part of 5 and 6 ([67](flow-control.md#67-brokers-of-uneven-speed)).
9. **First-run code** was confirmed as a part of 5, on one core ([68](cold-code.md#68-a-node-on-one-core)).
10. **The epoch tree's bytes.** A voter sent 21 MB/s at 19,000 batches a second, with no reader anywhere. At 1,000 brokers that
    would have been more than its link, so nodes now follow the epochs only on demand ([65](cluster-view.md#65-a-thousand-simulated-nodes)).

### Notes on the first runs

Also seen: a voter that had just restarted was declared dead once while it started, and joined again within 0.3 s. In the run with
96 brokers, the script got no leader from `weft status` while the first seed was restarting, and so did not kill the leader.

On one machine, an earlier `bench/scale change` at a load of 90 had a wait of 418 ms while the last first voter was retired. The
later one had 71 ms there, and 307 ms while five JVMs started. Neither was traced.

**Wrong in the method.** The first socket count of `bench/scale kestrel` was taken as the run ended and missed the publishers'
sockets, so it is now taken halfway. Steps of 20% make "100% of linear" coarse: 6 to 48 brokers all passed the same step and failed the next.

### The first figures for adding brokers

End to end up to the acknowledgement, with no readers.

**Two cores a broker**, at 78cabfc, where publishers did not yet do that. The rate rose in steps of 20% until the p99 passed the bound.

| Brokers | 6 | 12 | 24 | 48 | 96 |
| --- | --- | --- | --- | --- | --- |
| Messages/s | 151,000 | 303,000 | 605,000 | 1,209,000 | 1,519,000, or **63% of linear** |
| Ack p50 / p99, ms | 21 / 76 | 22 / 62 | 21 / 59 | 27 / 76 | 25 / 72 |

The aim is 85%. 96 brokers took 2,015,000 at a p99 of 106 ms. The figure for 6 is from 4445fa1 with 2bbfe51's change.

## 69. A thousand machines

All figures are at 762a6d4. We had the machines for a few minutes, so each is from one run, and
no code was changed between runs. Causes below are guesses unless they say otherwise.

### The figures

End to end up to the acknowledgement, **with no readers**: 888 brokers with one core, 5 voters with four, 24 shards on 26
machines with two, and 16,000 publishers on 80 machines with two. These tunnels sleep when idle, so the test kept those from each
broker to the voters and to its neighbours awake. The 919 nodes formed in 8.3 s, process start included. At least two were declared dead as they started, and joined again.

| Brokers | Messages/s | For each broker | Ack p50 / p99, ms | Busiest voter, sequencer, broker, client |
| --- | --- | --- | --- | --- |
| 48 | 480,000 | 10,000 | 42 / 122 | 42%, 58%, 99%, 58% |
| 888 | 3,553,000 | 4,000 | 34 / 93 | 50%, 71%, 100%, 68% |
| 888 | 7,131,000 | 8,000 | 101 / **300** | 52%, 55%, 100%, 99% |

The aim is 80% of the rate at 48 with at most twice its p99, which is 244 ms, so this **misses**. The median client machine was
88% busy in the last row. Each of these trials began with waits of 4.5 s in its warm-up, while new clients connected.

| Killed, at 7.1 M messages/s | Longest wait for an ack | The same with 100 brokers at 800,000/s |
| --- | --- | --- |
| Two brokers, five times | 1.1, 1.6, 1.0, 2.5 and 3.4 s | 385 ms, once |
| A shard's owner | 1.6 s | 881 ms |
| The root's leader | 2.7 s, and still rising at **7.9 s** when the load ended 6 s later | 494 ms |
| Checker | 0 violations in 404,928,384 messages | 0 violations in 23,200,000 messages |

The aims are 300 ms for a broker and 500 for the others. Between kills the longest wait was 0.4 s or more, and 0.1 to 0.3 s with 100 brokers.
With no readers, the checker compares acknowledgements only.

#### Kestrel's shape

**Many small machines**, end to end at 762a6d4: 560 brokers and 200 relays with one core, 16 shards, 40,050 publishers in 75 processes, and 300
groups that each read one topic, for 60 s. 4,002,000 messages a second were acknowledged, at 46 / 258 ms. The groups **got only 235,000**, though the busiest
relay was 70% busy. With 600 brokers, 288 relays in one ring (`relay.ring.size = 1024`) and stripes of 16,384, for 36 s, they got 981,000 of 3,600,000.
Four client processes started too late in that run, and two machines lost links. It had a wait of 7.9 s before any kill, and of 0.8 s for a killed broker, 1.0 s for a shard's owner and
6.6 s for the leader. Each process checked only its own history in these two runs, with 0 violations.

### What broke, in the order found

1. **One core is mostly tunnel.** At 6,000 messages a second a broker was 70% busy, 29 points of it in Weft. Under the bound of 100 ms there was
   almost no rate to find, so sizes were compared at equal rates. The median broker took in about 60% of its measured link at 16,000, against
   40% before publishers favoured quick brokers ([67](flow-control.md#67-brokers-of-uneven-speed)), but at twice the p99, and on other machines.
2. **A shard's failover** took 881 ms with 100 brokers. The takeover was done about 110 ms after the kill. The shard was moved again 560 ms later, probably to even
   the counts, so publishers may have waited twice. Waiting a few seconds before balancing is the thing to try.
3. **Starting 919 nodes at once** logged 400 warnings, and live nodes were declared dead. All were up after 8.3 s.
4. **New clients** waited up to 4.6 s for their first acknowledgements, in every trial at that size and in none with 100 brokers. Each opens
   hundreds of connections, and above 256 machines these tunnels delay a first packet.
5. **No room to recover.** At 7.1 M a second the median client was 90% busy and the median broker 83%. Verdicts came within 0.4 s of each kill and a new
   leader within 0.3 s, yet waits were 1 to 3.4 s. After the leader's kill the backlog grew until the load ended. This is what the simulator shows
   beyond 75% of capacity: it resends and does not merely queue. We should have killed at 4,000 a broker as well.
6. **Suspicion moves live shards.** Shards were moved off live nodes six times in the last 10 s of that run, and two live brokers were declared dead after the election.
7. **Filtered readers through relays.** 560 brokers acknowledged Kestrel's 4 M a second, and its 300 groups got 235,000, with the relays half idle. The default
   ring size had made three rings of the 200 relays, each of which must take in the whole log. One ring of 288, with stripes four times as long, gave 981,000. In
   that run the leader held 1,840 files and 2.6 GB, and publishers stalled for 7.9 s with no kill. Readers that are behind may be sending relays to the root for the
   archive and for places. **Not solved**, and the ten minutes were not run.

[100](flow-control.md#100-queueing-near-capacity) answers 2, 6 and most of 5, [104](flow-control.md#104-a-few-full-brokers-among-many) has the rest of that, and [95](filtered-reads.md#95-filtered-readers-of-a-log-that-needs-hundreds-of-relays) answers 7.

### What would break next, at 10,000

The leader's link. With no reader at all it sent 26 MB/s at 1.6 M messages a second and 94 at 7.1 M, to the other voters and the top of
the epoch tree. Ten times that is beyond it. [65](cluster-view.md#65-a-thousand-simulated-nodes) lists what follows.
