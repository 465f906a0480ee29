# A thousand machines

All figures are at 762a6d4. We had the machines for a few minutes, so each is from one run, and
no code was changed between runs. Causes below are guesses unless they say otherwise.

## The figures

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

### Kestrel's shape

**Many small machines**, end to end at 762a6d4: 560 brokers and 200 relays with one core, 16 shards, 40,050 publishers in 75 processes, and 300
groups that each read one topic, for 60 s. 4,002,000 messages a second were acknowledged, at 46 / 258 ms. The groups **got only 235,000**, though the busiest
relay was 70% busy. With 600 brokers, 288 relays in one ring (`relay.ring.size = 1024`) and stripes of 16,384, for 36 s, they got 981,000 of 3,600,000.
Four client processes started too late in that run, and two machines lost links. It had a wait of 7.9 s before any kill, and of 0.8 s for a killed broker, 1.0 s for a shard's owner and
6.6 s for the leader. Each process checked only its own history in these two runs, with 0 violations.

## What broke, in the order found

1. **One core is mostly tunnel.** At 6,000 messages a second a broker was 70% busy, 29 points of it in Weft. Under the bound of 100 ms there was
   almost no rate to find, so sizes were compared at equal rates. The median broker took in about 60% of its measured link at 16,000, against
   40% before publishers favoured quick brokers ([67](67-uneven-brokers.md)), but at twice the p99, and on other machines.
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

[100](100-queueing-near-capacity.md) answers 2, 6 and most of 5, [104](104-a-few-full-brokers.md) has the rest of that, and [95](95-filtered-readers-at-scale.md) answers 7.

## What would break next, at 10,000

The leader's link. With no reader at all it sent 26 MB/s at 1.6 M messages a second and 94 at 7.1 M, to the other voters and the top of
the epoch tree. Ten times that is beyond it. [65](65-a-thousand-simulated-nodes.md) lists what follows.
