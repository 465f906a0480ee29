# 341. What limits brokers on separate machines

**Problem.** 48 brokers reached 67% of their links, and 1.1 M messages a second within a p99 of 100 ms. A broker's process took 15 CPU seconds for each GB, and an idle acknowledgement 5.4 to 7.6 round trips
([260](many-machines.md#260-large-runs-with-readers-and-failures)).

These runs had 12 brokers, 8 clients, 2 sequencers and 5 voters, with four cores each, at 3eee9855's change: `bench/machines --publishers 10000 --groups 72`. The bottlenecks are in the order found.

## 1. The slowest client set the p99

Every client was given the same rate, and their links differ by a factor of four. At 2.2 M a second on 48 brokers each needed 90 MB/s, and one had 74. The median was 82 ms and the p99 6 s, of which 3.3 s
was that client's lag in sending. `bench/machines` now shares the rate in proportion to the measured links. That changes the load and not Weft, so release 0.1 was measured again with it.

## 2. The roofline

A probe sent to three neighbours from each of the 12 brokers, and stored what it got or not. The sums are of what arrived, in MB/s.

| Nothing stored | With CUBIC in place of BBR | Synced in writes of 1 MiB | Of 128 KiB |
| --- | --- | --- | --- |
| 3,182 | 3,254 | 3,151 | 2,757 |

So the links allow 1,036,000 messages a second, and 897,000 with small syncs, since the disk and the network share the machine. Weft's peak was 678,000 to 838,000 in four runs of the same settings, or 65% to 81%
of the first and up to 93% of the second. The run with 838,000 took 600,000 at 26 / 82 ms.

A broker that was 57% busy spent 0.6 of its four cores in Weft, and the rest in the tunnels and the kernel. Weft's own cost is mostly fixed, for each turn and each sync: 21 CPU seconds for each GB at 25,000 messages a second
a broker, 16 at 37,500 and 12.6 at 60,000. Each GB is received three times, written three times and sent three times in that.

## 3. Three trials that lost

The leader sent 5,500 packets a second and got 2,100 proposals for 300 commits, and a writer holds small batches back while a sync is under way. Cells are the ack p50 / p99 in ms, in the order of running.
The [patch](alternatives/fewer-packets-and-cubic.patch) has all three.

| Run | 400,000/s | 600,000/s | Peak |
| --- | --- | --- | --- |
| As it is | 30 / 74 | | 678,000 |
| CUBIC on every socket | 29 / 52 | | 724,000 |
| Slices paced 2 ms apart, which took 43% of them away | 28 / 55 | | 757,000 |
| A writer sends at 16 KiB in place of 128 | 27 / 77 | | 732,000 |
| As it is | 26 / 56 | | 814,000 |
| All three | 21 / 42 | 33 / 96 | 827,000 |
| As it is | 19 / 37 | 26 / 82 | 838,000 |
| The last two | 23 / 52 | 34 / 110 | 815,000 |
| All three | 21 / 45 | 32 / 98 | 797,000 |
| As it is | 24 / 56 | 35 / 86 | 711,000 |

The unchanged runs differ by more than any trial differs from them. Slice pacing and CUBIC may gain a little, but no trial beat the unchanged runs on both sides of it. We first took the fifth row for a gain, since it had `lanes=1`, which is the default on four cores.

## 4. The idle acknowledgement is four round trips

Three clusters of five nodes with all roles, at 200 single messages a second:

| Round trip, ms: client, servers | Four trips and two syncs | Ack p50 |
| --- | --- | --- |
| 4.3, 2.6 | 12.9 | 13.9 |
| 4.2, 3.2 | 14.6 | 17.6 |
| 3.3, 3.6 | 14.6 | 14.9 |

The trips are from the client to a broker, from there to its replicas, from there to the shards on the leader, and from the leader to its followers. Nothing else is paid but 0.3 to 3 ms of wake-ups. The earlier count
divided by the servers' round trip alone, which was shorter than the client's. Unsynced Kafka has one replicated step where Weft has two, so it **cannot be matched** by tuning. Two designs would save a part, and neither was built.

| Design | Saves | Why not |
| --- | --- | --- |
| Under a light load, clients prefer the leader's node as their broker | One trip of four | Only where the leader is a broker. It puts payload syncs on the disk and the link that every commit needs, and clients would have to follow the lead |
| Replicas tell the shard that they have synced | Half a trip | Three times the descriptors, and a second place that decides which copy of a hedged record counts |

## 5. The leader's link

With readers on every branch, the leader sent each epoch to 4 followers and 15 nodes of the tree's top: 670 to 800 bytes for each batch. Also, all brokers answered its poll for summaries at once.
The top of the tree now follows the other voters, at first beyond 64 nodes and then [beyond 16](322-even-tree.md), and the poll asks 64 brokers at a time.

`LeaderLinkTest -Dweft.nodes=400`, simulated, with 10,000 batches a second, 30 readers and 20 MB/s for the leader:

| | Epochs sent in 2 s, MB | Its log, MB | Ack p50 / p99, ms |
| --- | --- | --- | --- |
| Before | 12.7 | 7.0 | 18.2 / 44.8 |
| The top follows the voters | 4.4 | 7.3 | 16.9 / 45.6 |
| And 64 brokers at a time | 4.5 | 7.4 | 16.7 / 30.7 |

The first costs readers under those 11 nodes one more hop. The second makes a question about summaries take a round trip for each 64 brokers.

Clients added to it. One that commits for a group is never idle, so it stayed with its first seed for good, and that voter passed on the commits of all 300 groups. This took 0.11 cores of
its 0.5, and 7% of its packets even with 72 groups. A client now moves to a random node after 5 s.

## 6. The checker

`weft check` took 14 minutes for 2.5 billion messages. It compared every group with every topic. And its tables were pages of a few thousand positions, so with 48 clocks and 300 groups nearly every batch had pages of its own.
Sets of positions are now sorted runs, a clock's pages are 512 times as wide, and pages are found by hashing. A made-up history of that shape with 512 million messages took 131 s and 5.1 GB at 1f2f79e7, and takes 18 s and 2.1 GB.
Only its sorts use several threads. A real history of 1.4 billion messages then took about 70 s on four cores.
