# 344. The large runs again

These repeat [260](many-machines.md#260-large-runs-with-readers-and-failures) with its settings and terms. Each is one run of `bench/machines`. Cells are p50 / p99 in ms. "The fix" is 60345d7a's change on 7e8436d3.
Links were a third to a half faster than in 260, and clients share the rate by their links ([341](341-what-limits-brokers-on-separate-machines.md)), so **do not compare with 260**.

## 48 brokers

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

**The peak is 62% and 71% of the links, against an aim of 85%.** The probe has three large flows and no disk. With small synced writes it loses 13% ([341](341-what-limits-brokers-on-separate-machines.md)). At the peak brokers were 72% busy, of which Weft had a third.
The busiest took in 292 MB/s and the median 162, on links from 117 to 394. A quick broker can be no fuller than its two neighbours on the ring allow, so choosing replicas by speed is the design to try next. It was not built.

## 4 M messages a second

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
fetches lengthened the acks. [342](342-a-reader-behind-many-brokers.md) has the likely cause and its fix. There were 0 violations in 1,427,999,936 messages, and none lost or unknown. **12,518,784 were trimmed before they were read.**

A broker cost 14.3 CPU seconds for each GB, a client 5.9, the voters together 0.4 and the sequencers 0.3. The leader sent 21 MB/s, or 340 bytes for each batch, where it had sent 670.

## Hundreds of brokers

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

**On 1,000 machines no load ran.** Its 890 nodes failed to form twice, for two more reasons ([340](340-a-large-cluster-did-not-form.md)). Starting those machines and copying files to them took nearly half of the budget, and the third try had to be on fewer.

## Three zones

With the fix, and 260's layout: `--publishers 10000 --groups 72 --rates 200000:22,200000:45`. The zone that was cut off for 20 s had the leader, another voter, two shards and four brokers.

| Step | Ack | Delivery | Stalls: publisher, reader | Bytes across zones for each byte, and those to clients |
| --- | --- | --- | --- | --- |
| Warming | 38 / 72 | 40 / 72 | 135, 115 | 2.65, 0.54 |
| A zone cut off | 31 / 524 | 32 / 640 | **1,207**, 1,212 | |

There were 0 violations in 14,600,000 messages, all of them read. A new leader came after about 0.5 s, and the shards were back 0.27 s later. Two brokers were declared dead 0.5 s after the other two. A node needs two witnesses, and those two
probably had their watchers in the lost zone, so only the leader's longer wait was left. Having the leader watch a whole rack when several of its nodes fall silent might save that half second. It was not built.

## The bottlenecks, in the order found

1. Probes of readiness, at the leader ([340](340-a-large-cluster-did-not-form.md)).
2. The slowest client's machine ([341](341-what-limits-brokers-on-separate-machines.md)).
3. The checker's pages.
4. A reader's one window at a time ([342](342-a-reader-behind-many-brokers.md)).
5. Epochs, tallies and clients' requests on the leader's link.
6. The archive's period, in a takeover ([343](343-a-new-owner-waited-for-the-archive.md)).
7. Nodes that ask for the leader.
8. The view's tree, which climbed to the leader.
9. The floor for readers that catch up.
