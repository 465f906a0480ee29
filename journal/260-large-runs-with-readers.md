# Large runs with readers and failures

**Problem.** 4 M messages a second had held for only 410 s, with readers stalling for up to 17 s. The run on 1,000 machines had no readers, and did not
recover from a failure ([261](261-scale-of-the-first-release.md)).

Every run here is one run of `bench/machines`, on JDK 25, with f = 2, default settings and `retention.bytes = 2GiB`. The machines are virtual, with four cores
unless it says otherwise. Several runs went on at once on different machines, which may have shared hosts. Latencies are p50 / p99 in ms. A stall is the longest time
for which one publisher, or one reader, made no progress. A client's link carries its share of the log in each direction.

**The machines were slower than in the rehearsal.** A broker's link gave about 200 MB/s each way, not 290, and from 73 to 372. A round trip took 2.5 to 2.8 ms, and a sync 0.35.
Synced writes of 1 MiB gave 440 MB/s appending, and 1,600 overwriting.

## 48 brokers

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

## Three zones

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

## 4 M messages a second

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

## Relays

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

## Light load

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

## 725 nodes did not form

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

## The bottlenecks, in the order found

1. The machines' network. It set a broker's peak at 43,000 messages a second, where the rehearsal had given 75,000.
2. A slow client machine, twice. Nothing in the cluster can take load off it, and with 11 s of retention its readers have no slack.
3. The wait of some publishers after a lost zone, 1.3 s beyond the order's own stall.
4. `weft check`, which uses one thread. It took 14 minutes and 12 GB for 2.5 billion messages, and over 6 minutes for 90 million of `dispatch`, while the next run waited.
5. Forming a cluster of 725 nodes.
