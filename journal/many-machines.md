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

## 260. Large runs with readers and failures

**Problem.** 4 M messages a second had held for only 410 s, with readers stalling for up to 17 s. The run on 1,000 machines had no readers, and did not
recover from a failure ([261](many-machines.md#261-the-figures-for-scale-at-release-01)).

Every run here is one run of `bench/machines`, on JDK 25, with f = 2, default settings and `retention.bytes = 2GiB`. The machines are virtual, with four cores
unless it says otherwise. Several runs went on at once on different machines, which may have shared hosts. Latencies are p50 / p99 in ms. A stall is the longest time
for which one publisher, or one reader, made no progress. A client's link carries its share of the log in each direction.

**The machines were slower than in the rehearsal.** A broker's link gave about 200 MB/s each way, not 290, and from 73 to 372. A round trip took 2.5 to 2.8 ms, and a sync 0.35.
Synced writes of 1 MiB gave 440 MB/s appending, and 1,600 overwriting.

### 48 brokers

At 0e64cae8: `--roots 1-5 --sequencers 6-9 --clients 10-34 --brokers 35-82 --publishers 40000 --seconds 8 --warmup 2`, with 300 groups that each read a topic.
The links, at 197 MB/s (117 to 287), allow 3,078,000 messages a second. The steps ran in this order: 30 s of warming, the peak, and the rates upward.
This commit lacks 38c10d3c, which lets a fast lane queue more and may raise the peak. The runs of Kafka, and of `dispatch` at 2a076a4, overlapped the start of 744 other machines.

**Batches of 64.**

| Run | Offered | Acknowledged | Delivered | Ack | Delivery | Stalls: publisher, reader |
| --- | --- | --- | --- | --- | --- | --- |
| 0e64cae8 | 960,000, warming | 961,474 | 969,133 | 47 / 199 | 46 / 537 | 742, 614 |
| | The peak | 1,990,560 | 1,990,728 | 1,334 / 9,691 | 1,335 / 9,691 | 3,963, 297 |
| | 864,000 | 863,784 | 864,032 | 31 / 110 | 32 / 121 | 306, 398 |
| | 1,104,000 | 1,104,416 | 1,104,368 | 28 / 98 | 29 / 114 | 403, 355 |
| | 1,392,000 | 1,392,664 | 1,393,160 | 32 / 113 | 33 / 148 | 328, 350 |
| | 1,776,000 | 1,781,152 | 1,787,600 | 39 / 141 | 39 / 331 | 411, 255 |
| | 2,208,000 | 2,037,392 | 2,037,000 | 82 / 6,230 | 81 / 6,226 | 477, 418 |
| | 2,592,000 | 2,056,568 | 2,056,232 | 140 / 8,315 | 140 / 8,311 | 825, 339 |
| 2a076a4 | 960,000, warming | 962,468 | 1,003,595 | 41 / 192 | 166 / 2,447 | 585, 1,604 |
| | The peak | 1,539,752 | 1,608,632 | 1,669 / 10,101 | 2,085 / 10,224 | 6,321, 1,112 |
| | 864,000 | 865,040 | 846,024 | 33 / 117 | 124 / 521 | 391, 507 |
| | 1,104,000 | 1,104,160 | 1,111,976 | 41 / 174 | 139 / 823 | 460, 779 |
| | 1,392,000 | 1,391,408 | 1,373,128 | 79 / 341 | 254 / 615 | 704, 378 |
| | 1,776,000 | 1,520,664 | 1,529,128 | 560 / 6,205 | 942 / 6,373 | 2,782, 821 |
| Kafka | 480,000, warming | 481,347 | 481,326 | 18 / 111 | 18 / 113 | 868, 198 |
| | The peak | 1,730,000 | 1,730,863 | 1,216 / 5,259 | 1,218 / 5,165 | 7,519, 1,235 |
| | 240,000 | 239,984 | 239,984 | 13 / 61 | 13 / 62 | 288, 195 |
| | 480,000 | 479,632 | 479,608 | 14 / 188 | 15 / 195 | 508, 455 |
| | 768,000 | 770,736 | 770,700 | 17 / 228 | 18 / 233 | 531, 484 |
| | 1,104,000 | 1,102,512 | 1,102,494 | 19 / 932 | 20 / 940 | 2,272, 325 |
| | 1,488,000 | 1,453,240 | 1,453,729 | 28 / 3,971 | 29 / 3,932 | 5,747, 906 |
| | 1,968,000 | 1,861,184 | 1,863,338 | 74 / 6,656 | 76 / 6,513 | 11,574, 1,210 |
| | 2,496,000 | 2,168,864 | 2,175,356 | 349 / 6,869 | 354 / 6,820 | 9,529, 1,530 |
| Kafka, synced | 480,000, warming | 491,141 | 491,099 | 48 / 1,658 | 48 / 1,659 | 4,063, 311 |
| | The peak | 1,238,776 | 1,240,018 | 1,924 / 4,170 | 1,918 / 4,106 | 6,322, 590 |
| | 240,000 | 240,008 | 240,024 | 24 / 83 | 25 / 85 | 211, 182 |
| | 480,000 | 479,008 | 478,990 | 34 / 211 | 34 / 212 | 928, 344 |
| | 768,000 | 759,896 | 759,827 | 76 / 2,061 | 77 / 2,059 | 3,587, 452 |
| | 1,104,000 | 1,070,072 | 1,070,184 | 266 / 2,916 | 268 / 2,892 | 4,033, 451 |
| | 1,488,000 | 1,324,320 | 1,326,179 | 960 / 4,616 | 962 / 4,538 | 6,694, 1,025 |

**`--workload dispatch`.** The last ladder was cut short.

| Run | Offered | Acknowledged | Delivered | Ack | Delivery | Stalls: publisher, reader |
| --- | --- | --- | --- | --- | --- | --- |
| 0e64cae8 | 288,000, warming | 289,080 | 289,129 | 48 / 179 | 50 / 230 | 415, 287 |
| | The peak | 1,304,922 | 1,225,938 | 312 / 7,242 | 650 / 7,455 | 848, 797 |
| | 192,000 | 191,881 | 191,936 | 30 / 72 | 31 / 79 | 155, 93 |
| | 336,000 | 337,266 | 337,253 | 34 / 100 | 37 / 116 | 191, 156 |
| | 528,000 | 528,527 | 528,615 | 46 / 140 | 51 / 159 | 288, 213 |
| | 768,000 | 767,006 | 764,478 | 78 / 464 | 101 / 584 | 627, 566 |
| | 1,104,000 | 1,106,297 | 1,104,089 | 95 / 260 | 123 / 397 | 389, 592 |
| | 1,536,000 | 1,439,746 | 1,425,401 | 175 / 6,132 | 240 / 6,259 | 882, 315 |
| | 2,160,000 | 1,382,319 | 1,306,375 | 2,390 / 10,707 | 2,681 / 10,961 | 856, 381 |
| 2a076a4 | 288,000, warming | 288,974 | 304,571 | 46 / 153 | 261 / 2,814 | 472, 1,292 |
| | The peak | 908,414 | 1,004,634 | 825 / 3,101 | 2,150 / 3,758 | 1,988, 1,839 |
| | 192,000 | 192,044 | 191,684 | 36 / 102 | 148 / 332 | 275, 294 |
| | 336,000 | 336,839 | 335,876 | 58 / 147 | 219 / 486 | 279, 356 |
| | 528,000 | 528,816 | 530,967 | 66 / 179 | 316 / 608 | 343, 262 |
| | 768,000 | 770,370 | 764,675 | 72 / 211 | 465 / 951 | 552, 434 |
| | 1,104,000 | 1,110,403 | 1,013,902 | 117 / 405 | 1,231 / 2,078 | 791, 763 |
| | 1,536,000 | 1,498,160 | 1,226,880 | 380 / 2,937 | 3,238 / 5,788 | 1,080, 1,036 |
| Kafka | 288,000, warming | 294,855 | 294,850 | 110 / 1,876 | 112 / 1,872 | 2,625, 680 |
| | The peak | 1,551,855 | 1,552,368 | 650 / 4,628 | 653 / 4,604 | 4,811, 1,256 |
| | 192,000 | 191,428 | 191,414 | 31 / 311 | 32 / 316 | 721, 355 |
| | 336,000 | 336,305 | 336,283 | 83 / 302 | 85 / 304 | 708, 118 |
| | 528,000 | 525,702 | 525,837 | 150 / 696 | 151 / 700 | 1,291, 557 |
| | 768,000 | 771,822 | 772,002 | 158 / 558 | 160 / 562 | 963, 639 |
| | 1,104,000 | 1,104,461 | 1,104,535 | 170 / 1,475 | 171 / 1,479 | 1,940, 564 |
| | 1,536,000 | 1,507,927 | 1,508,103 | 205 / 3,209 | 207 / 3,189 | 3,502, 1,177 |
| | 2,160,000 | 1,947,078 | 1,949,820 | 430 / 7,078 | 432 / 7,062 | 6,361, 1,327 |
| Kafka, synced | 288,000, warming | 296,340 | 296,352 | 911 / 2,302 | 912 / 2,304 | 3,246, 707 |
| | The peak | 1,169,792 | 1,169,717 | 1,231 / 3,944 | 1,237 / 3,938 | 4,583, 988 |
| | 192,000 | 189,691 | 189,688 | 711 / 2,445 | 712 / 2,447 | 3,065, 567 |
| | 336,000 | 325,770 | 325,752 | 856 / 3,473 | 857 / 3,473 | 4,130, 560 |
| | 528,000 | 515,062 | 514,998 | 979 / 3,273 | 981 / 3,277 | 3,819, 696 |
| | 768,000 | 715,936 | 715,577 | 1,320 / 4,288 | 1,323 / 4,284 | 3,783, 1,337 |

The four runs of Weft had 0 violations in 154,352,128, 101,172,416, 89,606,401 and 64,949,516 messages, all of them read. Kafka had a topic for each client with a partition on each broker, and was not tuned.

**Both aims are missed.** Within an ack p99 of 100 ms the old code has no step, so twice its rate cannot be shown. At about 115 ms the gain is 1.6 times. The most that got through is 67% of the links, not 85%.
A broker's process then used 0.6 of its four cores, while its machine was 67% busy. On the machines that were looked at, the tunnels and their host process took about one core more. So the limit appears to be the network's
cost for many small flows, which a probe with three large flows does not see. It was not profiled.

### Three zones

At 0e64cae8, with 4 ms for a round trip between zones: 5 voters (2, 2 and 1), 5 sequencers, 12 brokers, 4 clients in the two zones that stay, a `--rack` for each zone, and
`--publishers 10000 --groups 72 --rates 200000:25,200000:10,200000:80`. The links gave 178 MB/s (73 to 284).

| Step | Ack | Delivery | Stalls: publisher, reader | Bytes across zones for each byte, and those to clients |
| --- | --- | --- | --- | --- |
| Warming | 59 / 173 | 60 / 175 | 298, 180 | 3.31, 0.68 |
| Steady | 49 / 133 | 54 / 183 | 238, 239 | 3.38, 0.68 |
| A zone cut off for 30 s | 42 / 449 | 42 / 472 | **2,095**, 752 | |

There were 0 violations in 24,799,872 messages, all of them read. The zone had two voters, two sequencers and four brokers, but not the leader. The slowest ack of each second was 440, 1,163, 2,039,
2,097 and then 163 ms. When the zone came back it was 382.

The root had declared all eight nodes dead within 0.7 s of its first reaction, two of the brokers 0.5 s after the others. So order resumed after 0.75 s, and the rest of the wait was some publishers'.
At 1.8 s a writer left a replica that was alive, as slow. The eight brokers that were left may have been short of link, but that was not established. The rehearsal gave 1,479 ms and the simulator 599.

### 4 M messages a second

**On 96 brokers it failed.** At 0e64cae8, with 40 clients and `--publishers 40000 --rates 2000000:15,4000000:20,4000000:600`. The number came from the rehearsal, where a broker peaked at 75,000 messages a second. Here it
peaked at 43,000, so 96 were 97% full. The links, at 209 MB/s, allow 6,436,000.

| Messages/s | Acknowledged, delivered | Ack | Delivery | Stalls |
| --- | --- | --- | --- | --- |
| 2,000,000, cold | All | 47 / 221 | 49 / 772 | 1,360, 472 |
| 4,000,000 | 4,033,000, 3,968,000 | 68 / 3,140 | 818 / 5,505 | 3,615, 6,129 |

One client's machine was 85% busy and fell behind for good: its acks took 21 s. The other 39 had a p50 of 60 to 84 ms, but a p99 of 0.4 to 3.8 s. No client saw a violation in those steps. The run was stopped about 140 s into its last step,
just after two brokers had been cut off and let back, so that step has no figures and the histories were not checked together.

**On 115 brokers the publishers held, and one machine's readers did not.** At 22e281a1, with 48 clients and the same flags and faults. The client's machine that had fallen behind became a broker.
The links, at 192 MB/s (103 to 372), allow 7,441,000, so the load is 54% of them.

| Step | Acknowledged, delivered | Ack | Delivery | Stalls |
| --- | --- | --- | --- | --- |
| 2,000,000, cold | All | 46 / 158 | 50 / 179 | 403, 253 |
| 4,000,000 for 20 s | All | 50 / 200 | 57 / 2,138 | 661, 307 |
| 4,000,000 for 600 s | 4,000,110, 3,994,152 | 43 / 132 | 55 / 4,411 | 705, 8,947 |

| Second | Fault | Slowest ack, ms |
| --- | --- | --- |
| 117 | Two neighbouring brokers cut off for 30 s | 708, and 286 when they came back |
| 227 | A shard's machine without power, for good | 305 |
| 330 | The leader paused for 5 s | 659 |
| 427 | A broker's disk capped at 30 MiB/s until the end | 385 |

Ten of the 600 seconds had an ack of over 500 ms, and only three of them were at a fault. There were 0 violations in 2,539,999,360 messages, and none lost or unknown. **3,347,328 were never read.** The readers of one client
fell behind from second 166, when no fault was in force, and stayed behind until the end, by up to 12 s. The log kept only 11 s, and that client reported a reader that retention overtook or that did not catch up. Its machine was the busiest client, at 65%, and its link had measured 245 MB/s.
The cause was not found. Of the other 47 clients, 46 had a delivery p99 of 115 to 253 ms and one of 2,004. Their readers' longest stalls were 254 to 898 ms.

A broker cost 15.1 CPU seconds for each GB published, a client 6.1, the voters together 0.4 and the sequencers 0.3. The median broker wrote 116 MB/s for its 107 of payload. At 4 M the leader sent 42 MB/s, or 670 bytes for each batch.
While the cluster was cold, one slow sequencer lost its shard four times and got it back each time. The last minute overlapped the start of 744 other machines.

### Relays

At 22e281a1, with 6 brokers and 75 clients: `--groups 300 --each-reads all --reader-clients 4 --batch 16 --seconds 6 --warmup 2`. Each group has connections of its own. Other machines were being started meanwhile.
Cells are MB/s delivered, and the delivery p99. There was no violation.

| Offered for each relay, MB/s | 6 relays | 12 | 24 | 48 |
| --- | --- | --- | --- | --- |
| 120 | 718, 100 | 1,442, 79 | 2,888, 301 | 5,837, 554 |
| 160 | 960, 69 | 1,919, 82 | 3,843, 105 | 7,613, 714 |
| 210 | 1,261, 81 | 2,508, 125 | 5,043, 85 | 9,661, 580 |
| 260 | 1,562, 116 | 3,114, 64 | 6,230, 195 | 11,854, 2,388 |
| 320 | 1,927, 245 | 3,743, 535 | 7,242, 803 | 14,465, 5,005 |
| 400 | 2,544, 1,216 | 4,810, 1,886 | 7,279, 4,039 | 17,105, 10,207 |

Up to 320 MB/s a relay, 48 give at least 94% of linear. At 400 they give 84% of what six suggest, and 24 give 72%. Six relays were not driven to their own limit. The tail at 48 is five times that at six even at the lowest rate, for a reason that is not known.

### Light load

At 22e281a1: five nodes with all roles and one client, `--workload single --publishers 1000 --groups 1 --rates 20000:20,200:12,5000:8`, three rounds in turn. Kafka had the same five as brokers, and a controller elsewhere.
The round trip is the median between servers in each run, 1.7 to 2.1 ms. The client's was 1.9 to 3.0. That the shards had gathered on the leader was not checked.

| | 22e281a1 | 2a076a4 | Kafka, unsynced |
| --- | --- | --- | --- |
| Ack p50 at 200 a second, ms | 12.8, 12.0, 9.0 | 11.1, 10.7, 10.9 | 7.0, 7.1, 7.2 |
| In round trips | 7.6, 6.5, 5.4 | 6.0, 6.0, 5.6 | 3.7, 3.5, 4.0 |
| Ack p50 at 5,000 a second | 14.1, 11.4, 10.8 | 14.0, 15.5, 14.8 | 20.9, 19.5, 13.9 |
| Ack p99 at 5,000 a second | 27, 18, 18 | 24, 29, 27 | 63, 49, 45 |

So the two hops that gathering saves do not show at 200 a second, and the aim of matching Kafka there is missed.

**Slow nodes at 70% of capacity were not run.** Only the peak for it was measured, on 9 brokers and 4 clients: 498,000 a second acknowledged, and 475,000 at 2a076a4. One client's link gave 91 MB/s, and at 300,000 both releases delivered only about 260,000.

### 725 nodes did not form

At 22e281a1: 5 voters and 24 sequencers with four cores, 696 brokers with one, 99 clients, 20 racks and `--set shards=20`. All nodes were started at once. **None was ready after 95 s, so no load ran.** The root had 97 leaders in that time,
about one a second to the end, and 458 nodes had joined. There was no rehearsal at 100 small machines first, other than the 124 larger nodes above, which formed in 6 s. The run was not repeated.

Release 0.1 formed 919 nodes in 8.3 s, so this may be a regression. There are three suspects, and the logs do not separate them.

- **Readiness costs the root too much.** `bench/machines` now asks each node for `/ready` every 0.3 s. Each answer takes a report on all nodes from the leader, and a call to every voter. That grows with the square of the cluster.
- **Leaders are replaced sooner.** A punctual one goes after 125 ms of silence, and the detector of slow nodes named a node 14 times.
- **The tunnels.** In a network of this size a path is set up on first use, which can take seconds. The earlier run had that too.

The next step is to start the same cluster with only one machine asking for readiness, and then with a longer `root.election.timeout`.

The control for it did form: 48 brokers with one core, whose links gave 103 MB/s, with 6 clients and 21 groups. It ran at the same time, and was stopped before its histories were checked together.

| Run | Offered | Acknowledged | Delivered | Ack | Delivery | Stalls: publisher, reader |
| --- | --- | --- | --- | --- | --- | --- |
| 22e281a1 | 144,000, warming | 150,461 | 152,543 | 71 / 521 | 66 / 587 | 1,461, 422 |
| | 144,000 | 143,584 | 143,648 | 54 / 178 | 49 / 173 | 306, 159 |
| | 192,000 | 190,664 | 190,696 | 64 / 238 | 60 / 226 | 442, 162 |
| | 240,000 | 239,312 | 239,336 | 61 / 209 | 60 / 202 | 286, 100 |
| | 336,000 | 332,280 | 332,808 | 89 / 2,814 | 90 / 2,802 | 361, 315 |

### The bottlenecks, in the order found

1. The machines' network. It set a broker's peak at 43,000 messages a second, where the rehearsal had given 75,000.
2. A slow client machine, twice. Nothing in the cluster can take load off it, and with 11 s of retention its readers have no slack.
3. The wait of some publishers after a lost zone, 1.3 s beyond the order's own stall.
4. `weft check`, which uses one thread. It took 14 minutes and 12 GB for 2.5 billion messages, and over 6 minutes for 90 million of `dispatch`, while the next run waited.
5. Forming a cluster of 725 nodes.

## 261. The figures for scale at release 0.1

These were the current figures until the [large runs with readers](many-machines.md#260-large-runs-with-readers-and-failures) replaced them. "Today's code" is that release.

| Aim | Best result | Met |
| --- | --- | --- |
| Kestrel's 4 M messages/s on 48 brokers, for 10 minutes | 4.0 M/s for 410 s on 130 machines, with three stalls of all readers. 480,000/s on 48 brokers | No |
| 1,000 machines at 80% of the rate for each of 48 brokers, and twice their p99 | 7.1 M/s on 888 brokers, at 2.5 times the p99. A failure then stalled publishers for seconds | No |
| Stalls of 300 ms for a broker, and 500 for a shard or the leader | 233, 106 and 151 ms on 110 brokers with room to spare. 733, 389 and 655 ms near capacity | Not near capacity |
| Ordering 5 M descriptors/s in a shard, and 50 M in all | 2.6 M and 21 M | No |
| No node's traffic grows faster than the shards, up to 1,000 nodes | Simulated | Yes |

Neither large run has been repeated. In the simulator, the readers' stall is fixed. So is the publishers' up to 96 brokers, but
**968 brokers near capacity still fall behind** after failures.

Every figure is from one run, with f = 2 and without TLS. [benchmark.md](../docs/benchmark.md) defines the terms.

### On separate machines

**Hardware.** Virtual machines with 4 GiB for each core. Their speeds differ by up to a factor of two, within a run and between runs, so compare
figures only within a table. Their traffic goes through tunnels that run on those cores. Messages are 1 KiB in batches of 64, the load is open
loop, and `retention.bytes` is 1 or 2 GiB. The root, the shards and `weft bench` have machines of their own.

These limits are of the machines for the runs at 762a6d4 and 4445fa1. A round trip took 1 to 4 ms there, so five of them and two syncs take 9 ms or more, and the bound on the
ack p99 is 100 ms. The machines for 0098191 were about twice as quick, and their limits were not measured.

| Machine | Link, MB/s each way at once: median (slowest) | Synced 1 MiB writes, MB/s: appending, overwriting |
| --- | --- | --- |
| One core | 82 (30), at 98% of the core | 192, 1,640 |
| Two cores | 201 (132), at 80% of both | 176, 1,600 |

#### Failures under load

End to end up to the acknowledgement, **with no readers**, so the checker compares acknowledgements only. `bench/machines` at 0098191, on JDK 25: brokers with
one core, 5 voters with four, 4 shards on 5 machines with two, and 18 client machines with two. The 120 nodes formed in 3.8 s, process start included.

| Brokers | Ack p50 / p99, ms, at 8,000/s each | At 14,000 | At 24,000 | At 32,000 |
| --- | --- | --- | --- | --- |
| 48 | 11 / 41 | 12 / 94 | 37 / 199 | 388 / 1,881, with waits of up to 8 s |
| 110 | 11 / 36 | 11 / 48 | | |

Each of those took 12 s. On JVMs that had only just started, 110 brokers gave 24 / 133 ms at 14,000.

The next two took 100 s. Processes were killed and stayed down, so the last 100 brokers carried a tenth more each.

| 110 brokers | 8,000/s each | 22,000/s each |
| --- | --- | --- |
| Messages/s | 880,000 | 2,420,000 |
| Ack p50 / p99, ms, with the kills | 9 / 22 | 46 / 211 |
| Median broker busy | 37% | 83% |
| Busiest voter, sequencer, broker, client | 20%, 43%, 53%, 31% | 21%, 58%, 97%, 63% |
| Longest wait for an ack, ms: before any kill | 80 | 598 |
| Two neighbouring brokers killed, five times | 111, 233, 87, 78, 155 | **733, 475, 553, 647, 721** |
| A shard's owner killed | 106 | 389 |
| The root's leader killed, and the next 36 s | 151 | **655** |
| Violations, in messages | 0 in 143,440,576 | 0 in 292,159,424 |

Five to seven brokers were declared dead while they started, and two under the higher load. Each joined again by itself.

#### A thousand machines

End to end up to the acknowledgement, **with no readers**, at 762a6d4: 888 brokers with one core, 5 voters, 24 shards on 26 machines, and 80 client
machines. The 919 nodes formed in 8.3 s.

| Brokers | Messages/s | For each broker | Ack p50 / p99, ms | Busiest voter, sequencer, broker, client |
| --- | --- | --- | --- | --- |
| 48 | 480,000 | 10,000 | 42 / 122 | 42%, 58%, 99%, 58% |
| 888 | 3,553,000 | 4,000 | 34 / 93 | 50%, 71%, 100%, 68% |
| 888 | 7,131,000 | 8,000 | 101 / **300** | 52%, 55%, 100%, 99% |

The aim allows a p99 of 244 ms, so this **misses**. At 7.1 M/s, killing two brokers cost 1.0 to 3.4 s and a shard's owner 1.6 s. After the leader's kill
the wait was **7.9 s and rising** when the load ended. There were 0 violations in 404,928,384 messages.

Today's code does better [in the simulator](#near-capacity), but does not recover at this size. On 110 real brokers both it and the old code recovered
([journal](flow-control.md#101-the-old-code-and-the-new-on-the-same-machines)).

#### Adding brokers

End to end up to the acknowledgement, **with no readers**, at 762a6d4, with one core a broker and 8 s a trial. Each size acknowledged all that it
was offered, so the rate is linear and the cost shows in the latency. Only one trial met the bound on the p99.

| Brokers | Ack p50 / p99, ms, at 10,000/s each | At 13,000/s each | Messages/s then |
| --- | --- | --- | --- |
| 6 | 46 / 139 | 63 / 211 | 78,000 |
| 12 | 39 / 130 | 49 / 146 | 157,000 |
| 24 | 34 / 99 | 58 / 159 | 312,000 |
| 48 | 42 / 122 | 63 / 171 | 626,000 |
| 96 | 49 / 143 | 61 / 167 | 1,252,000 |

The only search for the highest rate within that bound is older, at 78cabfc. It was linear up to 48 brokers, and **63% of linear** at 96, where the aim is 85%.

#### Kestrel's shape

300 groups between them read every message once. That is **not the full fan-out**.

**130 machines** with 760 cores in all, end to end at 2c57e1f, with the roles `broker,relay` on the data nodes. 4.0 M messages a second were acknowledged and delivered
for 410 s, with 0 violations. **All readers stalled together three times, for 8 to 17 s.** Only this summary of the run was kept, and none of its settings. The likely cause is fixed, and
[the journal](epoch-log.md#102-why-all-readers-stalled-together) shows it in the simulator.

**48 brokers** with two cores, end to end at 4445fa1 with 2bbfe51's change, and 40,000 publishers with shared connections, for 10 minutes.

| Measure | Result |
| --- | --- |
| Acknowledged, and delivered | 480,000 messages/s, **12% of the aim**. At 640,000 the readers fell behind |
| Ack, and delivery, p50 / p99 | 20 / 76 ms, and 82 / 272 ms |
| Longest wait for an ack: a broker, a shard's owner, the root's leader killed | 180 ms, **1,180 ms**, **557 ms**. The aims are 300, 500 and 500 |
| Checker, on all histories together | 0 violations in 292,799,936 messages, all of them read |

These 48 machines could not carry 4 M: each would have to receive 256 MB/s before any reading, and their links gave 201.

#### Relays

End to end, at 4445fa1 with 2bbfe51's change: 300 groups that each read everything, on 26 machines with two cores, with 6 brokers, batches
of 16 and each relay a ring of its own, for 12 s.

| Relays | Messages/s | Delivered, GB/s | Delivery p50 / p99, ms |
| --- | --- | --- | --- |
| 3 | 2,930 | 0.90 | 23 / 67 |
| 6 | 5,860 | 1.80 | 22 / 105 |
| 12 | 11,700 | 3.61 | 41 / 517 |
| 24 | 15,600 | 4.90 | 173 / 5,202, and some readers fell behind |
| 24 | 23,500 | 6.19 of the 7.2 offered | The readers' machines were full |

The first three rows offered 300 MB/s to each relay, and nothing higher was tried.

### On one machine

#### Ordering only

`bench/ordering --rates 1000000 --shards 1,2,4,8,16` at `f79e2d2`, on tmpfs, on a 32-vCPU machine of its own whose virtual CPUs
waited 11 s for the host in these 145 s. One run of 5 s each, with 1 M Zipf publishers and five nodes. All but the first are closed
loop, so their latency is mostly queueing. No grant was wrong.

| Shards | M descriptors/s | Grant p50 / p99, ms | Held | Busiest shard, cores | Root, cores | Root's commits/s | Most holds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, offered 1 M/s | 1.00 | 1.7 / 10.2 | 14% | 0.87 | 0.52 | 2,000 | 82 |
| 1 | 2.57 | 22 / 43 | 32% | 0.98 | 0.13 | 161 | 9,156 |
| 2 | 4.34 | 24 / 40 | 32% | 0.93 | 0.19 | 329 | 6,832 |
| 4 | 9.12 | 23 / 42 | 34% | 0.93 | 0.23 | 534 | 5,497 |
| 8 | 16.1 | 27 / 48 | 36% | 0.94 | 0.31 | 648 | 19,408 |
| 16 | 21.5 | 41 / 87 | 39% | 0.71 | 0.26 | 45 | 19,601 |
| 1, with gaps of 500 ms | 2.46 | 383 / 758 | 36% | 1.00 | 0.07 | 41 | 65,297 |

It **misses the aims** of 5 M a second for one shard and 50 M in all. A shard stops at its own thread
([journal](shard-speed.md#77-one-table-for-a-shard)). The root's work does not follow the batches, and `shard.holds` bounds what a
shard holds.

#### End to end

`bench/scale SCENARIO --data /dev/shm` at `f79e2d2`, on tmpfs, on a 32-vCPU machine of its own. One run each, with 0 violations and
every acknowledged message read.

| Scenario | Load | Result | Waited for the host |
| --- | --- | --- | --- |
| `kestrel -- --size 100` | 48 brokers, 40,000 publishers with their own connections, 300 groups that each read everything, 40,000 messages/s for 5 minutes | The rate held, with 3.84 billion deliveries. Ack p50 / p99 7.9 / 70 ms and delivery 26 / 249, at a load of 348. The **longest waits were 1.1 s and 6.2 s**. The nodes had 46,801 sockets and 11,206 MiB resident, and the clients 45,208 and 17,891 MiB. Rare publishers hold no socket | 38 s in 409 |
| `change` | 20,000 messages/s | Longest waits for an ack: 78 and 39 ms to reshard to 16 and back, 118 ms while five nodes joined, 30 ms for a kill, and 18 to 103 ms to retire each first node. The reader's longest was 127 ms. The aim of 250 is met | 1 s in 147 |
| `million` | 1 M publishers, 5,000 replaced a second, 100,000 messages/s | The client had 104 sockets and 2,285 MiB resident, and the five nodes 355 and 3,250 MiB. The longest wait was 50 ms in steady load. When every node was killed and started it was 7.3 s, and the restart took 7.6 | 304 s in 174 |
| `many` | 150 nodes, 20,000 messages/s of 100 bytes | Formed in 40 s, at 169 MiB each, with at most 116 sockets in one. Longest waits: 42 to 68 ms for two brokers killed, 154 for a pause, 190 for a shard's owner, and 214 for the leader. The aims of 300 and 500 are met | 19 s in 171 |

These are from earlier commits, on a machine **shared with other work**, so their times are upper bounds.

| Scenario | Load | Result |
| --- | --- | --- |
| `kestrel -- --size 100 --skew 0 --batch 4 --readers 0` for 30 s, at 78cabfc | Every publisher is connected | 121,017 sockets in the clients, and at most 2,681 in a node. Ack 3.7 / 22 ms |
| `small`, at 762a6d4 | 12 nodes with one core and 4 GiB each, 200,000 messages/s | Formed in 6.7 s, at 171 MiB each. Longest waits: 208 ms for two brokers, 232 for a shard's owner, 549 for the leader |

An idle publisher takes 95 bytes in its shard, and as much in the standby. In the client it takes 0.8 KiB of heap, or 7 KiB with
three connections of its own (6612289, the heap's growth after a full collection).

### Simulated

These run the production classes. The simulator charges nothing for processor time.

#### Traffic

`ScaleTest` with `-Dweft.sizes=50,200,1000 -Dweft.cache=16MiB`, at 33370a7: 20 batches a second for each node, and a shard for each 25 nodes.
Each cell is frames/s, KB/s and connections, at the node that is busiest in that respect.

| Service | 50 nodes | 200 | 1,000 |
| --- | --- | --- | --- |
| Broker | 137, 49, 3 | 335, 113, 3 | 791, 285, 4 |
| Store | 567, 345, 9 | 720, 869, 11 | 2,061, 3,648, 13 |
| Shard | 1,680, 89, 34 | 2,532, 134, 35 | 3,400, 179, 50 |
| Root | 2,439, 166, 7 | 7,891, 559, 17 | 43,076, 3,058, 106 |
| Raft | 4,988, 1,165, 8 | 6,629, 4,451, 8 | 7,702, 10,218, 8 |
| Views and pings | 700, 14, 25 | 820, 16, 28 | 2,355, 66, 60 |
| Epochs | 3,841, 1,739, 15 | 1,920, 5,776, 15 | 3,095, 29,305, 16 |
| Index | 493, 32, 2 | 556, 109, 3 | 3,030, 527, 5 |
| Fetch | 2,446, 939, 58 | 4,746, 1,891, 210 | 6,450, 2,575, 1,007 |
| Feed | 865, 912, 2 | 351, 2,655, 2 | 104, 3,220, 2 |
| Front | 68, 5, 3 | 68, 14, 3 | 68, 61, 3 |
| Longest wait when the leader's rack loses power | 223 ms | 221 ms | 451 ms |
| Violations, in messages | 0 in 25,618 | 0 in 104,224 | 0 in 516,539 |

The shards grow twentyfold. Nothing in the table grows more. Whatever assembles the whole log connects to every broker.

#### Near capacity

`RecoveryTest` fills brokers' links to 76% and clients' to 90%, and brokers differ by a factor of two. Two brokers, a shard's owner and the leader
fail two seconds apart, and the load goes on for 8 s more.

| Brokers | Commit | Longest wait for an ack, ms: before the failures | During them | In the last second | Batches sent again |
| --- | --- | --- | --- | --- | --- |
| 48 | 97f4cca | 245 | 503 | 334 | Under 0.1% |
| 48 | 5b248b5, before the fixes | 237 | 2,969 | 9,996, and rising | 52% |
| 968 | f79e2d2 | 640 | 650 | **2,415, and rising** | 0.6% |

**With `-Dweft.brokers=968` the test fails.** The cause is not known. Brokers near a dead one may get more than their links carry
([journal](flow-control.md#104-a-few-full-brokers-among-many)). Leave more room in a large cluster.

### The catalog

`CatalogScaleTest` with `-Dweft.segments=18500000`, which is a week of Kestrel's load, drives the catalog alone. At 19155d1, on a busy machine,
a snapshot had 342 MB, took 55 ms to bring up to date and 6.5 s to copy and load. A step of a trim took 58 ms.

### Sizing

These rules are worked out from the figures above. Let B be the bytes published each second.

| Part | Rule | Kestrel (B = 4.1 GB/s) |
| --- | --- | --- |
| Brokers | Together they receive and write (f+1) × B, and send f × B. Filtered reads without relays add B each way. Plan on 40% of the median link, or on brokers that are 60% busy, and less if stalls must end quickly | For writes alone, 160 machines with two cores. With one core, 290 of the quicker kind or 400 of the slower |
| Disk | (f+1) × B × the retention time. Writes are slower until trimming frees files for reuse | 1.06 PB a day |
| `segment.bytes` | The root keeps about 20 bytes of snapshot for each segment | 1 GiB, for 2.3 M segments a week |
| Shards | One for each million batches a second, with a core for it and one for its standby. With small brokers, one for each 40 | The default four, for 160 brokers |
| Voters | Five. The leader sends about 850 bytes for each batch of the cluster, which was 94 MB/s at 888 brokers | Five, with four cores |
| Relays for full readers | B × those readers, divided by what one relay sends | 1.23 TB/s takes 4,100 at 300 MB/s, or 490 at an assumed 2.5 GB/s |
| Relays for filtered readers | Together they receive B, and send what the readers want. Keep them under 45% of their links: at 60% simulated readers fell behind | 46 at 200 MB/s, worked out and not run |
| Full readers | Each takes in B, so beyond one link use a group that shares the keys | 20 or more of the machines with two cores for each |
| Open files | Three for each publishing process, spread over the brokers | 2,700 for each of 48 brokers |

## 340. Why 725 nodes did not form

**Problem.** 725 nodes that started together had 97 leaders in 95 s and never formed, where release 0.1 formed 919 in 8 s ([260](many-machines.md#725-nodes-did-not-form)).

There were three causes, and each hid the next.

### 1. Probes

Each `/ready` took a report on every member from the root's leader, about 60 bytes a member, and opened a connection to each of five voters and three brokers. A node did so
even before it had joined. `bench/machines` asked every node 2.5 times a second, as an orchestrator's probes would, only faster. For 725 nodes that comes to 80 MB/s from the root's loop and
9,000 new connections a second at the voters. The leader's beats waited behind that. `/metrics` did the same, and asked about every group as well.

**The fix** has three parts.

- Probes and scrapes take a report that lists only the voters. A node asks the node from which it follows the view, on that connection, once for all who ask within 100 ms. Only the leader's node
  asks the root. A node that has not joined asks nobody.
- The leader gives full reports 20 µs a member apart, which is about 3 MB/s at any size, and refuses those that would wait for over half a second.
- Beyond 64 nodes, only voters report groups and topics in `/metrics`.

A shared answer can be older than the process that gets it, and would then call a restarted voter ready before it votes. So a voter is ready only by a report that lists its present incarnation.

**Measured** with `bench/machines --set shards=20`: five voters with four cores, and 544 nodes on 272 machines with one core, which also start two JVMs each. One run each, on the same machines.

| Commit | Leaders until the load began | Ready |
| --- | --- | --- |
| 1f2f79e7 | 43 in the whole run | 457 of 549, after 77 s |
| 3eee9855's change | 1 | All, after 20 s. All had first joined 3 s after the election |

A tunnel's first packet took 23 to 37 ms. `PollingTest` counts what reaches the root. We took this for the whole cause, which was wrong.

**A wrong try.** To save machines we first ran 32 nodes on each of 22 machines. Those were 97% busy with JVMs alone, so nodes were declared dead all the time and neither commit formed. It showed nothing.

**Not built.** Pushing the verdict down the tree with the heartbeats is simpler, but an idle cluster would then commit a probe for every shard twice a second for ever.

**Also found.** When many nodes failed together, the leader declared each dead up to 14 times. Each verdict that was applied made it rebuild its list of live members, and forget the verdicts still in its queue. It now remembers them.
In the run above, 95 nodes were declared dead once while their machines were busy starting. All had joined again 7 s after the election.

### 2. Asking for the leader

On 1,000 machines at d1e0ff19, 890 nodes had 92 leaders in two minutes. 665 were ready at some time, and no client could open a publisher. A commit took 115 to 155 ms, though a sync took 2.

A node in doubt asked three voters for the leader, each on a new connection, two to thirty times a second, and every new leader made it start again at the quickest pace. For 890 nodes that is over 5,000 connections a second, through tunnels
that cost a voter's processor for each packet. Commits slowed, requests timed out, and each timeout was a new doubt and a second copy of the command in the leader's queue. This is inferred from those times and the code, and was not profiled.

- A node with no view, or with over 64 members, asks one voter at a time after its first round, half as often, and does not start again for each leader. One that hears the tree does not ask at all, unless it owns a shard.
- An entry carries up to 256 commands while many wait.
- From the fourth leader in quick succession, each doubles the followers' patience, up to eightfold.

These were tried together, on the same machines. All 890 then joined within 20 s, most within 10, and the second leader lasted 35 s. **Yet none became ready.**

### 3. The tree climbed to the leader

Three leaders in turn ran out of their 20,000 files, about 20 s after they were elected, and two of them stopped. The first had also been declared dead by its watchers, so the loop that answers pings and feeds the view was not keeping up.

When the leader's node is late for two seconds, all nodes stop their heartbeats, so every node leaves its ancestors. The last resort of each was the leader's node. With 890 children it cannot recover, and each that hears nothing
connects again. The logs do not say whose the sockets were, so this too is inferred. The status could add to it: if one of three brokers was still starting, it asked all 869.

Beyond 64 nodes, the last resort is now any node at the top of the tree. The status asks four times as many brokers in each step, until f+1 can store. `CrowdingTest` covers the tree and the asking.

**Measured.** The budget for 1,000 machines was spent, so this is 924 nodes on 77 machines with four cores, and five voters on machines of their own. One run each, the second while 63 other machines started.

| Commit | Leaders while it formed | Ready |
| --- | --- | --- |
| 60345d7a's change, with 2 and 3 | 4 | All 929, after 26 s |
| Its parent | 14 | 775 after 90 s, when it was stopped |

The first then took 10,000 messages a second. Its leader was killed, the slowest acknowledgement took 479 ms, and there was no violation. Live nodes were declared dead 472 times, on machines that started 12 JVMs each.
**It has not been run on 890 separate machines since.**

**A test that this upset.** With the random numbers shifted, one case of `SlowNodeTest` had a capped leader hand over just after its bound of a second. Its request to measure had waited in the very queue that it asked about.
The leader now starts measuring after one late tick, in place of two, when most voters are late at once. Twelve seeds of that case pass.

## 341. What limits brokers on separate machines

**Problem.** 48 brokers reached 67% of their links, and 1.1 M messages a second within a p99 of 100 ms. A broker's process took 15 CPU seconds for each GB, and an idle acknowledgement 5.4 to 7.6 round trips
([260](many-machines.md#260-large-runs-with-readers-and-failures)).

These runs had 12 brokers, 8 clients, 2 sequencers and 5 voters, with four cores each, at 3eee9855's change: `bench/machines --publishers 10000 --groups 72`. The bottlenecks are in the order found.

### 1. The slowest client set the p99

Every client was given the same rate, and their links differ by a factor of four. At 2.2 M a second on 48 brokers each needed 90 MB/s, and one had 74. The median was 82 ms and the p99 6 s, of which 3.3 s
was that client's lag in sending. `bench/machines` now shares the rate in proportion to the measured links. That changes the load and not Weft, so release 0.1 was measured again with it.

### 2. The roofline

A probe sent to three neighbours from each of the 12 brokers, and stored what it got or not. The sums are of what arrived, in MB/s.

| Nothing stored | With CUBIC in place of BBR | Synced in writes of 1 MiB | Of 128 KiB |
| --- | --- | --- | --- |
| 3,182 | 3,254 | 3,151 | 2,757 |

So the links allow 1,036,000 messages a second, and 897,000 with small syncs, since the disk and the network share the machine. Weft's peak was 678,000 to 838,000 in four runs of the same settings, or 65% to 81%
of the first and up to 93% of the second. The run with 838,000 took 600,000 at 26 / 82 ms.

A broker that was 57% busy spent 0.6 of its four cores in Weft, and the rest in the tunnels and the kernel. Weft's own cost is mostly fixed, for each turn and each sync: 21 CPU seconds for each GB at 25,000 messages a second
a broker, 16 at 37,500 and 12.6 at 60,000. Each GB is received three times, written three times and sent three times in that.

### 3. Three trials that lost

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

### 4. The idle acknowledgement is four round trips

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

### 5. The leader's link

With readers on every branch, the leader sent each epoch to 4 followers and 15 nodes of the tree's top: 670 to 800 bytes for each batch. Also, all brokers answered its poll for summaries at once.
The top of the tree now follows the other voters, at first beyond 64 nodes and then [beyond 16](epoch-log.md#322-who-feeds-epochs-at-25-and-50-nodes), and the poll asks 64 brokers at a time.

`LeaderLinkTest -Dweft.nodes=400`, simulated, with 10,000 batches a second, 30 readers and 20 MB/s for the leader:

| | Epochs sent in 2 s, MB | Its log, MB | Ack p50 / p99, ms |
| --- | --- | --- | --- |
| Before | 12.7 | 7.0 | 18.2 / 44.8 |
| The top follows the voters | 4.4 | 7.3 | 16.9 / 45.6 |
| And 64 brokers at a time | 4.5 | 7.4 | 16.7 / 30.7 |

The first costs readers under those 11 nodes one more hop. The second makes a question about summaries take a round trip for each 64 brokers.

Clients added to it. One that commits for a group is never idle, so it stayed with its first seed for good, and that voter passed on the commits of all 300 groups. This took 0.11 cores of
its 0.5, and 7% of its packets even with 72 groups. A client now moves to a random node after 5 s.

### 6. The checker

`weft check` took 14 minutes for 2.5 billion messages. It compared every group with every topic. And its tables were pages of a few thousand positions, so with 48 clocks and 300 groups nearly every batch had pages of its own.
Sets of positions are now sorted runs, a clock's pages are 512 times as wide, and pages are found by hashing. A made-up history of that shape with 512 million messages took 131 s and 5.1 GB at 1f2f79e7, and takes 18 s and 2.1 GB.
Only its sorts use several threads. A real history of 1.4 billion messages then took about 70 s on four cores.

## 344. The large runs again

These repeat [260](many-machines.md#260-large-runs-with-readers-and-failures) with its settings and terms. Each is one run of `bench/machines`. Cells are p50 / p99 in ms. "The fix" is 60345d7a's change on 7e8436d3.
Links were a third to a half faster than in 260, and clients share the rate by their links ([341](many-machines.md#341-what-limits-brokers-on-separate-machines)), so **do not compare with 260**.

### 48 brokers

`--roots 1-5 --sequencers 6-9 --clients 10-34 --brokers 35-82 --publishers 40000 --seconds 7 --warmup 2`. The first two ran in turn on the same machines, whose links allowed 4.37 and 4.55 M messages a second.
The third ran among 1,000 machines, on links that allowed 4.17 M, and was stopped before its histories were checked together.

| Run | Offered | Ack | Delivery | Stalls: publisher, reader |
| --- | --- | --- | --- | --- |
| 2a076a4 | 960,000, warming | 33 / 101 | 100 / 1,126 | 290, 1,178 |
| | The peak: 2,205,000 | 1,194 / 7,324 | 1,460 / 7,455 | 4,256, 346 |
| | 720,000 | 22 / 51 | 59 / 127 | 98, 192 |
| | 960,000 | 25 / 59 | 68 / 157 | 202, 197 |
| | 1,200,000 | 28 / 74 | 80 / 220 | 175, 281 |
| The fix | 1,152,000, warming | 35 / 92 | 37 / 94 | 237, 168 |
| | The peak: 2,829,000 | 895 / 7,004 | 897 / 7,004 | 2,466, 259 |
| | 1,440,000 | 31 / 68 | 33 / 71 | 132, 97 |
| | 1,920,000 | 35 / 72 | 39 / 76 | 195, 84 |
| | 2,400,000 | 43 / 110 | 46 / 116 | 256, 109 |
| d1e0ff19 | 1,152,000, warming | 33 / 95 | 36 / 102 | 268, 213 |
| | The peak: 2,949,000 | 988 / 4,829 | 990 / 4,829 | 2,811, 298 |
| | 960,000 | 22 / 45 | 25 / 47 | 96, 81 |
| | 1,296,000 | 24 / 48 | 26 / 52 | 132, 91 |
| | 1,632,000 | 25 / 55 | 28 / 56 | 152, 88 |
| | 1,968,000 | 27 / 61 | 31 / 64 | 192, 78 |
| | 2,304,000 | 32 / 91 | 35 / 94 | 223, 111 |

The first two had 0 violations in 73,087,552 and 108,816,960 messages, all of them read.

Within both bounds, of 100 ms for an ack and 130 for delivery, the rates are 1.92 M and 720,000, which is 2.7 times. **By the ack alone twice is not shown.** The old code's steps ended at 1.2 M, still inside the bound, so the gain there is 1.6 times at most.

**The peak is 62% and 71% of the links, against an aim of 85%.** The probe has three large flows and no disk. With small synced writes it loses 13% ([341](many-machines.md#341-what-limits-brokers-on-separate-machines)). At the peak brokers were 72% busy, of which Weft had a third.
The busiest took in 292 MB/s and the median 162, on links from 117 to 394. A quick broker can be no fuller than its two neighbours on the ring allow, so choosing replicas by speed is the design to try next. It was not built.

### 4 M messages a second

With the fix, on 96 brokers and 40 clients: `--publishers 40000 --rates 2000000:15,4000000:12,4000000:330`. The links allow 8.76 M, so the load is 46% of them. The last step was cut from 600 s to fit the budget for machines.

| Step | Acknowledged, delivered | Ack | Delivery | Stalls |
| --- | --- | --- | --- | --- |
| 2,000,000, cold | All | 32 / 87 | 37 / 90 | 252, 101 |
| 4,000,000 for 12 s | All | 36 / 102 | 43 / 113 | 223, 169 |
| 4,000,000 for 330 s | 3,999,970, 3,959,106 | 30 / 144 | **628 / 16,220** | 1,220, 10,722 |

| Second | Fault | Slowest ack, ms |
| --- | --- | --- |
| 70 | Two neighbouring brokers cut off for 30 s | 397, and 234 when they came back |
| 140 | None | **1,376** |
| 142 | A shard's machine without power, for good | 356 |
| 190 | The leader paused for 5 s | **987** |
| 242 | A broker's disk capped at 30 MiB/s until the end | **925**, with readers behind throughout |

Until second 139 no ack or delivery took over 500 ms. The cause of the stall at 140 is not known. One sequencer had been found slow three times in the minute before. From then on most readers were behind, up to the 11 s that the log kept, and their
fetches lengthened the acks. [342](reading-the-log.md#342-a-reader-that-is-behind-many-brokers) has the likely cause and its fix. There were 0 violations in 1,427,999,936 messages, and none lost or unknown. **12,518,784 were trimmed before they were read.**

A broker cost 14.3 CPU seconds for each GB, a client 5.9, the voters together 0.4 and the sequencers 0.3. The leader sent 21 MB/s, or 340 bytes for each batch, where it had sent 670.

### Hundreds of brokers

Brokers have one core, and links of about 110 MB/s. There are 20 racks in the larger runs.

| Brokers | Commit | Messages/s each | Ack | Delivery |
| --- | --- | --- | --- | --- |
| 48 | d1e0ff19 | 6,000, cold | 683 / 14,746 | 657 / 14,647 |
| | | 6,000 | 107 / 337 | 105 / 311 |
| | | 9,000 | 476 / 2,224 | 462 / 2,179 |
| | | 12,000, of which 10,200 got through | 1,250 / 8,278 | 1,248 / 8,270 |
| 272 | 9bb06a3e's change | 3,750, cold | 93 / 912 | 98 / 1,933 |
| | | 5,000 | 81 / 316 | 89 / 2,196 |
| | | 4,000, with the faults | 68 / 315 | 71 / 381 |

So 272 brokers carried 83% of what 48 carry steadily, at 0.94 times the ack p99. The commits and the machines differ. A cold JVM on one core is overloaded by what it carries once warm. With the first compiler alone, on 48 others, the cold step
gave 175 / 8,446 and the next 82 / 319, with the same peak. That is one run, and the default is unchanged.

The run of 272 had 300 machines: `--roots 1-5 --sequencers 6-10 --clients 11-27 --brokers 28-299 --set shards=8 --publishers 12240 --groups 68`. It formed in 13.5 s, and took the place of a rehearsal at 100.

| Killed | Slowest ack, ms | Slowest delivery | Back to normal after |
| --- | --- | --- | --- |
| Two brokers | 786 | **1,431**, five seconds later | 2 s |
| Two more | 578 | 632 | At once |
| A shard's owner | 436 | **1,597**, eight seconds later | At once |
| The leader | 528 | 700 | At once |
| A rack of 14, with a voter | 655 | 925 | At once |

There were 0 violations in 129,132,224 messages, all of them read. The two late deliveries were not traced.

**On 1,000 machines no load ran.** Its 890 nodes failed to form twice, for two more reasons ([340](many-machines.md#340-why-725-nodes-did-not-form)). Starting those machines and copying files to them took nearly half of the budget, and the third try had to be on fewer.

### Three zones

With the fix, and 260's layout: `--publishers 10000 --groups 72 --rates 200000:22,200000:45`. The zone that was cut off for 20 s had the leader, another voter, two shards and four brokers.

| Step | Ack | Delivery | Stalls: publisher, reader | Bytes across zones for each byte, and those to clients |
| --- | --- | --- | --- | --- |
| Warming | 38 / 72 | 40 / 72 | 135, 115 | 2.65, 0.54 |
| A zone cut off | 31 / 524 | 32 / 640 | **1,207**, 1,212 | |

There were 0 violations in 14,600,000 messages, all of them read. A new leader came after about 0.5 s, and the shards were back 0.27 s later. Two brokers were declared dead 0.5 s after the other two. A node needs two witnesses, and those two
probably had their watchers in the lost zone, so only the leader's longer wait was left. Having the leader watch a whole rack when several of its nodes fall silent might save that half second. It was not built.

### The bottlenecks, in the order found

1. Probes of readiness, at the leader ([340](many-machines.md#340-why-725-nodes-did-not-form)).
2. The slowest client's machine ([341](many-machines.md#341-what-limits-brokers-on-separate-machines)).
3. The checker's pages.
4. A reader's one window at a time ([342](reading-the-log.md#342-a-reader-that-is-behind-many-brokers)).
5. Epochs, tallies and clients' requests on the leader's link.
6. The archive's period, in a takeover ([343](shard-takeover.md#343-a-shards-new-owner-waited-for-the-archive)).
7. Nodes that ask for the leader.
8. The view's tree, which climbed to the leader.
9. The floor for readers that catch up.
