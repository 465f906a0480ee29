# Where does the time go at full size?

One run of the main job on 196 separate machines of four cores, at d86e8326 with JDK 25. It had 40,000 publishers with connections of their own, 48 brokers, 64 relays, and 300 groups of four members, which read each byte four times.
All 236 M messages were acknowledged and read, with no violation. [The questions and the smaller runs](kestrel-with-readers.md) are apart.

```sh
bench/machines --roots 1-5 --sequencers 6-9 --brokers 10-57 --relays 58-121 --clients 122-196 --groups 300 --fan-out 4 --members 4 \
  --publishers 40000 --own-connections --retention 2GiB --drain 20 --rates 600000:15,1500000:12,2200000:20,2800000:10,2000000:55 \
  --fault 10:kill:20,41 --fault 20:kill:70 --fault 30:kill:owner --fault 42:kill:leader
```

## Beside the limit

| | Measured | The limit | Ratio | How the limit is counted |
| --- | --- | --- | --- | --- |
| Most messages a second | 2.28 M | 4.37 M | 1.9 | The brokers' links, measured each way at once (279 MB/s, from 148 to 446), divided by three copies. Relays allow 4.3 M and clients 5.0 M |
| The usual ack at 600,000/s | 29 ms | 11.5 ms | 2.5 | Ten hops of half an idle round trip (2.05 ms), two syncs of 0.35 ms, and 64 KiB over two links |
| The same at 2,200,000/s | 72 ms | 11.5 ms | 6.3 | |
| The usual delivery there | 80 ms | 13 ms | 6.2 | One more hop, and the batch over two more links |

## The phases at 2,200,000/s

Times are in ms. The first column is of single requests. The next is of the machines: each one's mean, or for a client its p99. Quantiles of phases come from buckets, so they are rough.

| Phase | Usual / slowest 1% | Half / 90% / last machine | Why the last was last |
| --- | --- | --- | --- |
| Storing three copies | 31 / 186 | 36 / 39 / 55 | A slower machine: 42% stolen, with 0.3 of the usual bytes |
| Of that, one sync | 3 / 32 | 5 / 9 / 15 | A slower machine: 24% stolen |
| Ordering, seen from the broker | 25 / 80 | 25 / 27 / 33 | The same broker as for storing |
| Of that, the shard's commit | 12 / 34 | 13 / 14 / 14 | No tail |
| Of that, the root's commit | 5 / 14 | 5 | One leader |
| Between client and broker, by subtraction | 16 | | |
| **Send to ack** | **72 / 213** | 211 / 226 / 290 | A slower client: 49% stolen |
| **Send to delivery** | **80 / 559** | 432 / 822 / 1,978 | A slower client with more work: 27% stolen, and 1.2 times the usual bytes |

One batch in eleven also waited for an earlier one of its publisher, over the whole run. In this step that took 30 / 220 ms.

## What the machines did

Shares of the processors, without the busiest tenth of the machines. Links here are tunnels in software, which run on the same processors.

| Role | Computing in Weft | Sending, and all else | Stolen | Waiting | Disk busy | Link | A bare round trip, usual / slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Brokers | 23% | 42% | 8% | 28% | 56% | 51% | 11 / 54 ms |
| Relays | 15% | 30% | 7% | 48% | | 55% | 4 / 34 |
| Clients | 14% | 28% | 9% | 49% | | 46% | 5 / 40 |
| Sequencers | 15% | 27% | 8% | 49% | | 3% | 5 / 34 |
| Voters | 11% | 20% | 7% | 62% | 9% | 2% | 4 / 39 |

The links' shares leave out connections that closed during the step, so the brokers' is about a fifth too low on the way out.

## What stands in the way

**Requests wait in the brokers' tunnels.** A bare UDP round trip from a broker, which Weft never touches, rose from 2 ms to 11, and to 22 at the peak. Six of an ack's ten hops pass a broker's tunnel, and two of those pass two.
The tunnels took 1.7 cores at every rate from 1.5 M on, so that is what they can use. A broker sent 10,000 packets a second for 700 batches, where the probe's same bytes need 2,500.

| A broker's packets a second, to | All | With data | Least, with one frame for each batch and copy |
| --- | --- | --- | --- |
| Brokers | 5,239 | 3,960 | 2,860 |
| Clients | 2,435 | 1,421 | 716 |
| Relays | 1,656 | 1,595 | 716 |
| Sequencers | 694 | 562 | 500, as paced |

So machines were busy, and the remedy is to give each less to do. In order of size:

1. **Heads gathered 1.64 bytes for each one published,** since crowds kept moving. That is [now 1.1](kestrel-with-readers.md#fifth-question), and has not been run at this size.
2. A batch of 64 KiB is two packets here, and each of its copies is confirmed by itself. Confirming several segments' appends in one frame, or sending more batches to fewer replicas, would save up to a quarter. Neither was tried.
3. Beyond the knee, asking for credit doubles the packets to clients. [Two ways to ask less](kestrel-with-readers.md#third-question) gained nothing that showed.

The tail is the machines'. The last broker and the last client had lost a quarter to a half of their processors in nearly every step, and placement had already taken most of the work from such brokers.

## The other steps

| Offered | Carried | Ack, usual / slowest 1% | Delivery |
| --- | --- | --- | --- |
| 600,000/s, cold | All | 29 / 84 | 34 / 104 |
| 1,500,000 | All | 42 / 116 | 50 / 181 |
| 2,800,000 | 2,283,000 | 379 / 10,224 | 415 / 10,265 |
| 2,000,000, with the failures | All | 55 / 142 | 61 / 223 |

| In the two seconds from | The slowest ack, in the usual client / the one at 90% | Delivery |
| --- | --- | --- |
| Two brokers are killed | 194 / 276 | 230 / 375 |
| A relay | 169 / 209 | 198 / 323 |
| A shard's owner | 317 / 346 | 304 / 362 |
| The leader | 279 / 291 | 408 / 590 |
| No kill: a running broker was declared dead, and joined again | 358 / 659 | 444 / 724 |

The very slowest ack took 778 ms, at that false verdict. The slowest delivery took 1,651 ms, and 615 in a usual second. No disk was slowed.

## A busy broker's frames

Counted afterwards in the simulator, with eight brokers, six relays, 1,536 publishers with connections of their own, and acks that take 44 ms. A frame is one write, unless its turn has another for that connection. System calls were not counted.

| Frames that a broker sends, for each batch | Today | With fewer probes |
| --- | --- | --- |
| Copies, and their confirmations | 3.52 | 3.49 |
| **Probes of replicas, and their answers** | **1.77** | **0.23** |
| To publishers | 1.22 | 1.22 |
| Pushes to relays | 0.97 | 0.97 |
| Descriptors | 0.96 | 0.96 |
| Pings and the root, which do not grow with the load | 0.93 | 0.95 |
| All | 9.37 | 7.82 |

A writer probes each replica, again and again, once it has owed a sync for 10 ms. At full size storing took 31, which would explain the 1,100 packets a second that brokers sent each other beyond the least.
A patch, which is [in 0.7](main-job-in-0.7.md), does so only beyond twice the usual time or when the replica is late, and otherwise five times a second. A frozen replica is found that much later on a busy cluster.
The rest is near one frame for each batch and peer, so only fewer peers or a wait could cut it.

## Ten minutes at full size

The same layout at 457f2cad2, with `--drain 30 --rates 600000:15,1200000:10,1500000:600`. Two brokers were killed at 90 s, a relay at 150, a shard's owner at 210 and the leader at 450. One broker's disk was held to 30 MiB/s from about 320 to 350 s.
These hosts were weaker: the brokers' links allowed 3.4 and 3.7 M/s in two probes, and the median machine lost 12 to 21% of its processors. A first try carried 2.0 M of 2.2 M offered, or 59% of the links, and was ended there to lower the long step's rate.

All 931 M messages were acknowledged and read, and 3,720 M deliveries had no violation. **But 3.7 M deliveries, a thousandth, were never made.** Readers on seven of 75 clients fell behind the 20 s of log that were kept, and were told.

| | Measured | The limit | Ratio |
| --- | --- | --- | --- |
| Most messages a second | 2.0 M | 3.4 M, by the links | 1.7 |
| The usual ack at 1,500,000/s | 63 ms | 17 ms: ten hops of half of 3.2 ms, two syncs and 64 KiB over two links | 3.7 |

| Phase, ms | Usual / slowest 1% | Half / 90% / last machine | Why the last was last |
| --- | --- | --- | --- |
| Storing three copies | 15 / 67 | 17 / 20 / 32 | A slower machine: 43% stolen |
| Ordering, seen from the broker | 31 / 238 | 40 / 46 / 50 | 29% stolen, and the slow disk |
| Of that, the shard's commit | 19 / 85 | 23 / 35 / 35 | A sequencer that was listed as slow four times |
| **Send to ack** | **63 / 321** | 275 / 364 / 826 | Not a starved client. Not traced |
| **Send to delivery** | **73 / 3,486** | 500 / 6,046 / 13,976 | Readers that stayed behind: see below |

| Role | Computing in Weft | Sending, and all else | Stolen | Waiting | Disk busy |
| --- | --- | --- | --- | --- | --- |
| Brokers | 17% | 35% | 13% | 35% | 51% |
| Relays | 11% | 21% | 17% | 51% | |
| Clients | 11% | 21% | 15% | 53% | |
| Sequencers | 10% | 21% | 13% | 55% | |

In the median client, each minute's usual second had an ack p99 of 95 to 154 ms, and a delivery p99 of 123 to 206. So no minute met both bounds in all clients.

| In the three seconds from | The slowest ack, in the usual client / the one at 90% | Delivery |
| --- | --- | --- |
| Two brokers are killed | 249 / 368 | 298 / 950 |
| A relay | 253 / 346 | 295 / 2,133 |
| A shard's owner | 337 / 423 | 465 / 1,835 |
| The slow disk, over its half minute | 237 / 311 | 315 / 672 |
| The leader | 544 / 602 | 928 / 1,554 |

### What stands in the way now

**Storing is no longer the larger wait, at this rate.** Ordering is, and four sequencers that share their hosts carry it. Five running nodes were declared dead during the step, and the lead moved twice from voters that had become slow.

**The tail of deliveries is [a few readers that stay behind](bugs/readers-stay-behind-on-uneven-relays.md) for minutes.** Heads gathered 1.21 bytes for each one published, down from 1.64.

**The patch was taken out again**, because two fault tests failed with it. Neither failure was traced.

| p99, simulated ms | Limit | With the patch | Without |
| --- | --- | --- | --- |
| `SlowNodeTest`, a delayed leader with all shards | 6.5 | **276** | 5.1 |
| The same, seeds 2 to 7 | About 7 | 5.0 to 5.3 | 4.7 to 5.4 |
| `PushbackTest`, quiet publishers with their own connections | 100 | **100.3** | 83 |
| The same, seeds 4 to 9 | 100 | 64 to 87 | 64 to 85 |

Other seeds do not tell the two apart, so the patch may only have shifted the runs, and both tails may be possible without it.
A quiet publisher's slowest batches often come in a row. Letting a connection with up to two or four batches use the ring's reserve left the mean p99 of seven seeds at 78 and 76 ms, against 77.
