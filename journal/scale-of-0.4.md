# The figures for scale before release 0.6

These are of release 0.4 unless they say otherwise. Each byte was read once. [The method](../docs/scale.md#method) was as today's.

## What do 48 brokers carry?

40,000 publishers with connections of their own send batches of 64, and 300 groups read them. The clients run on the 25 steadiest machines, because a starved client sets the p99 whatever the cluster does.

```sh
bench/machines --roots 1-5 --sequencers 6-9 --clients 10-34 --brokers 35-82 --retention 3GiB --warmup 2 --seconds 10 \
  --publishers 40000 --own-connections --rates 2000000:25,3200000,3600000,3200000:600 \
  --fault 100:kill:40,61 --fault 200:pause:70 --fault 300:kill:owner --fault 400:pause:leader
```

The brokers' links allowed 4.3 M messages a second.

| Messages/s | Part of the links | Ack p50 / p99, ms | Delivery p99 |
| --- | --- | --- | --- |
| 3,200,000, half a minute after the start | 75% | 43 / 113 | 101 |
| 3,600,000 | 84% | 47 / 111 | 114 |
| 3,200,000 for ten minutes, with failures | 74% | 32 / 90 | 141 |

All 2,062 M messages were acknowledged and read, with no violation. One broker's disk was also held to 30 MiB/s for half a minute.

| Event | Slowest ack or delivery, ms |
| --- | --- |
| Two brokers killed, a second after the leader had handed over because it was slow | 595 |
| A broker paused for 5 s, and its return | 368 |
| A shard's owner killed | 136 in the median client. One was still catching up |
| The leader paused | 383 |
| The slow disk | 409, until the next starved client |
| No failure, but a starved client | **7,233** |

A client whose machine is short of processors [waits for seconds](runs-of-0.4.md#starved-clients-on-48-brokers), while the others go on.

`--workload dispatch` sends mostly single messages. With `--sequencers 6-13 --set shards=8 --clients 14-34`, on links that allow 4.5 M and any machines:

| Messages/s | Ack p50 / p99, ms | Delivery p99 |
| --- | --- | --- |
| 1,200,000 | 47 / 119 | 139 |
| 1,800,000 | 57 / 140 | 175 |
| 2,500,000 | 78 / 189 | 299 |

## Do hundreds of brokers work?

These brokers have one core each, most of which their tunnels take, and stand in 20 racks. Each client machine has 400 publishers and one group. The largest run has 500 machines:

```sh
bench/machines --roots 1-5 --sequencers 6-12 --set shards=6 --clients 13-49 --brokers 50-499 --rack ... --retention 1GiB --probe 0 \
  --publishers 14800 --groups 37 --seconds 10 --rates 650000:25,1500000:15,2700000,3600000,2160000:40 \
  --fault 10:kill:7,67,87,... --fault 27:kill:leader
```

| Measure | 48 brokers | 271 | 450 |
| --- | --- | --- | --- |
| Seconds until all nodes are ready | 7 | 11 | 13 |
| At 6,000 messages/s each: ack p50 / p99, and delivery p99, ms | 29 / 128, 120 | 47 / 175, 171 | 57 / 253, 249 |
| At 8,000 each, which is 3.6 M/s for 450 | 42 / 167, 663 | 57 / 203, 398 | 79 / 406, 448 |
| At 10,000 each | 64 / 208, 903 | Not run | Not run |
| At 4,800 each, the slowest ack or delivery when a rack is killed, ms | | Hidden by a starved client | 705 |
| When the leader is killed | | The same | 463 |
| Acknowledged and read, with no violation | 23 M | 126 M | 220 M |

With two or three brokers on each of those 450 cores, 1,000 nodes were ready in 32 s. They carried 900,000 messages a second on overloaded processors, where a lost rack cost 4.7 s and a lost leader 0.9 s.

In the simulator, 1,000 brokers and 100 relays carry 625,000 batches a second to 3,000 readers. With links of 250 MB/s, the mean broker's is 52% full and the busiest's 66%, and no voter's or sequencer's is over 12%.
`weft-testing/simulate --scale 1000` repeats [that run](thousand-brokers.md).

## How does Kafka compare?

Eight brokers, five voters and six clients, in steps of 8 s, on links that allow 0.7 to 0.9 M. The systems took turns twice. Kafka has three copies, does not sync, and is not tuned. Cells are the ack p50 / p99 in ms.

| Messages/s | Weft | Kafka |
| --- | --- | --- |
| 100,000 | | 11 / 59, 10 / 45 |
| 200,000 | | 17 / 428, 16 / 134 |
| 500,000 | 22 / 49, 25 / 74 | 100 / 716, 165 / 2,900 |
| 600,000 | 30 / 76, 23 / 52 | |
| 800,000 | 36 / 79, 56 / 222 | |
| The most that was carried | 898,000, 849,000 | 607,000, 493,000 |

Kafka is quicker when idle, because it needs fewer [round trips](../docs/design.md#what-it-costs).

## Ordering, publishers and the catalog

These were measured on one machine for release 0.1, and not since. [The journal](many-machines.md#261-the-figures-for-scale-at-release-01) has their tables.

| Question | Command | Result |
| --- | --- | --- |
| How much can be ordered? | `bench/ordering` | 2.6 M batches a second in one shard, and 21 M in 16. The aims were 5 M and 50 M |
| Do a million publishers fit? | `bench/scale million` | Yes, in 2.3 GiB of one client and 3.2 GiB of five nodes. An idle one takes 95 bytes in its shard. In the client it takes 0.8 KiB, or 7 with connections of its own |
| Does any node's traffic grow faster than the shards? | `ScaleTest`, simulated | No, up to 1,000 nodes. Whatever assembles the whole log connects to every broker |
| How large may the catalog be? | `CatalogScaleTest` | With 18.5 M segments a snapshot has 342 MB, and takes 6.5 s to copy and load |
