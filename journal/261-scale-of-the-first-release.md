# The figures for scale at release 0.1

These were the current figures until the [large runs with readers](260-large-runs-with-readers.md) replaced them. "Today's code" is that release.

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

## On separate machines

**Hardware.** Virtual machines with 4 GiB for each core. Their speeds differ by up to a factor of two, within a run and between runs, so compare
figures only within a table. Their traffic goes through tunnels that run on those cores. Messages are 1 KiB in batches of 64, the load is open
loop, and `retention.bytes` is 1 or 2 GiB. The root, the shards and `weft bench` have machines of their own.

These limits are of the machines for the runs at 762a6d4 and 4445fa1. A round trip took 1 to 4 ms there, so five of them and two syncs take 9 ms or more, and the bound on the
ack p99 is 100 ms. The machines for 0098191 were about twice as quick, and their limits were not measured.

| Machine | Link, MB/s each way at once: median (slowest) | Synced 1 MiB writes, MB/s: appending, overwriting |
| --- | --- | --- |
| One core | 82 (30), at 98% of the core | 192, 1,640 |
| Two cores | 201 (132), at 80% of both | 176, 1,600 |

### Failures under load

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

### A thousand machines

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

### Adding brokers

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

### Kestrel's shape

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

### Relays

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

## On one machine

### Ordering only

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

### End to end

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

## Simulated

These run the production classes. The simulator charges nothing for processor time.

### Traffic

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

### Near capacity

`RecoveryTest` fills brokers' links to 76% and clients' to 90%, and brokers differ by a factor of two. Two brokers, a shard's owner and the leader
fail two seconds apart, and the load goes on for 8 s more.

| Brokers | Commit | Longest wait for an ack, ms: before the failures | During them | In the last second | Batches sent again |
| --- | --- | --- | --- | --- | --- |
| 48 | 97f4cca | 245 | 503 | 334 | Under 0.1% |
| 48 | 5b248b5, before the fixes | 237 | 2,969 | 9,996, and rising | 52% |
| 968 | f79e2d2 | 640 | 650 | **2,415, and rising** | 0.6% |

**With `-Dweft.brokers=968` the test fails.** The cause is not known. Brokers near a dead one may get more than their links carry
([journal](flow-control.md#104-a-few-full-brokers-among-many)). Leave more room in a large cluster.

## The catalog

`CatalogScaleTest` with `-Dweft.segments=18500000`, which is a week of Kestrel's load, drives the catalog alone. At 19155d1, on a busy machine,
a snapshot had 342 MB, took 55 ms to bring up to date and 6.5 s to copy and load. A step of a trim took 58 ms.

## Sizing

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
