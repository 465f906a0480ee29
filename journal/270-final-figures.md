# Figures of the second release, and of the first

The page of 2a076a4 is kept whole below. The write path, the commit path, flow control and filtered reads have changed since, so
[the manual](../docs/performance.md) keeps only what was measured again.

## The page at 2a076a4

Figures on disk are from commit `f79e2d2`, on one machine. Those on tmpfs are from others, at `ffdca07`, which differs only in when a publisher
sends a late batch again. All are 32-vCPU virtual machines (AMD EPYC, 125 GiB, Linux 6.18, ext4 on a virtual disk) that
run the nodes and the load together, with Temurin 25.0.3 for both systems. Their hosts are shared and their speed drifts within minutes, so
**compare only within a table**. No run had a violation. [scale.md](../docs/scale.md) has larger clusters.

The main job is five nodes with f = 2, so three synced copies; 1,000 publishers with Zipf rates; batches of 64
incompressible 1 KiB messages; and one reader that checks every byte. Settings are the defaults, with 2 GiB of retention
for each broker. A rate counts messages that were both acknowledged and delivered. A *peak* has no bound on latency.
[benchmark.md](../docs/benchmark.md) defines the other terms.

### Targets

| Case | Target | Result | Verdict |
| --- | --- | --- | --- |
| Highest rate with ack p99 within 20 ms, on disk | As high as possible, for 60 s | 400,000/s in three runs of three. Every run from 500,000 to 700,000/s missed, the best at 20.4 ms | |
| Peak on disk, against the disk | 80% of its synced rate over three | More than `fio` reached | Met |
| Peak on disk, against synced Kafka | Twice; aim for four times | 4.5 times 48 partitions, 10 times one | Met |
| Peak on tmpfs, against Kafka's 48 partitions | Twice, or about 4 M/s | 1.8 times; 2.2 M/s | Missed |
| Server CPU for each GB, at the peak | A third of Kafka's | On disk 0.21 of 48 partitions and 0.30 of one. On tmpfs 0.49 | Met on disk, missed on tmpfs |
| Ack latency on disk at half of Kafka's peak | Half of Kafka's p50 and p99 | Under a tenth of each | Met |
| Ack p50 at light load | Twice five round trips and two syncs, about 2.1 ms | 5.0 ms, one run | Missed |
| Ack p99.9 at 70% of the peak, on disk | 50 ms | 42 and 48 ms at 700,000/s, which is 67%. Four of nine runs at 500,000 and 600,000/s had 62 to 91 | Met only while the machine was quick |
| Five full readers, on disk | 80% of the rate | 87%, one run | Met |
| One publisher alone, on tmpfs | 1.5 GB/s | 1.83 GB/s | Met |
| Tiny batches | 2 M/s, and 400,000/s on own connections | 1.80 M/s, and 401,000/s in one run of two | Missed, and met once |
| No allocation for a message or batch | None | 287 bytes for a tiny batch, and 4.8 KB for a large one | Missed |
| Worst stall when a node fails | 300 ms for a broker; 1 s, and aim for 500 ms, for the others | On disk at 600,000/s: 310 ms for a broker, 292 for a shard and 385 for the leader | Missed in one broker's trial of eight |
| Rolling restart | No stall over 250 ms | 136 ms, one run | Met |
| TLS, on tmpfs | 70% of the rate | 68% | Missed, narrowly |
| 30 and 300 groups | 70% of loopback TCP | 70% and 69%, in one run with a low baseline | Missed against a usual baseline |
| Replay | 2 GB/s from memory, 70% of the disk's rate cold | 4.6 GB/s, and 93% | Met |
| A reader 20 s behind, on tmpfs | Ack p99 at most doubles | It caught up in 12 s, and the p99 rose 2.4 times | Missed |
| Seeks | As quick in 100 M messages as in 1 M | 4.5 ms against 5.0 | Met |
| Delivery p99 with five groups | Within 5 ms of ack p99 | 0.1 ms more | Met |

### The main job, on disk

Each run is a fresh cluster, warmed for 20 s at its rate. Every run of 60 s is listed. They were spread over 40 minutes.

```sh
bench/main-job --retention 2GiB --warmup 20 --seconds 60 --rate 400000
```

| Messages a second | Ack p50 ms | Ack p99 | Ack p99.9 | Delivery p99 | Held |
| --- | --- | --- | --- | --- | --- |
| **400,000** | 5.5, 5.3, 6.0 | **13.1, 15.7, 19.1** | 27, 31, 31 | 13.6, 16.2, 19.6 | 4% to 5% |
| 500,000 | 10.6\*, 15.6, 7.8, 8.5, 7.2 | 49\*, 59, 23.3, 21.4, 26.9 | 64\*, 91, 35, 34, 74 | 49\*, 68, 23.9, 21.8, 27.6 | 8% to 16% |
| 600,000 | 13.0\*, 7.2, 6.0, 6.2 | 41\*, 20.4, 23.7, 21.3 | 62\*, 38, 36, 33 | 42\*, 21.1, 24.3, 22.0 | 7% to 13% |
| 700,000 | 6.6, 7.3 | 22.6, 26.0 | 42, 48 | 23.3, 26.7 | 9% to 10% |
| 100, with `--batch 1`, for 8 s | 5.0 | 8.0 | 20 | 7.8 | 0% |
| 1,033,000, the peak, for 6 s | 86 | 217 | 447 | 223 | 33% |
| 902,000, the same with `--readers 5` | 95 | 318 | 480 | 328 | 34% |

\* The machine's free memory was fragmented by earlier work. It was then compacted, by touching most of it as huge pages
([journal](main-job.md#90-where-the-tail-comes-from-on-disk)), and everything else on disk was measured afterwards.

The p99 rises slowly with the rate, so the host decides much: 700,000/s at one time did better than 500,000/s at another.

### Against earlier versions, on disk

Three rounds in turn, on fresh clusters at 300,000/s, for 10 s after 13 s. `--weft` picks the version, with its own client.

| Version | Ack p50 ms | Ack p99 | Delivery p99 | Server CPU s/GB |
| --- | --- | --- | --- | --- |
| This one | 3.0, 2.8, 3.6 | 9.5, 6.1, 8.2 | 10.0, 6.6, 8.2 | 19.0, 18.4, 18.5 |
| `8569a0f` | 3.1, 3.3, 3.9 | 6.7, 6.8, 8.2 | 6.5, 7.1, 8.5 | 18.9, 18.4, 20.2 |
| `first-working` (`8f1126a`) | 6.5, 7.6, 8.8 | 48, 30, 54 | 51, 44, 57 | 26.8, 26.2, 28.6 |

This version is **no quicker than `8569a0f`** at this rate. Against `first-working` its p99 is about a sixth.

### Against Kafka, on disk

Three rounds in alternating order, each on fresh servers after 14 s of full load. A run is measured for 6 s, after 4 s more. Medians, with ranges.

```sh
bench/compare --media disk --cases kafka-1-synced,kafka-48-synced,weft --steps fio,peak,curve \
  --prime 14 --warmup 4 --seconds 6 --loads '' --rates 100000 --tunings large
```

| System | Total order | Peak, thousand/s | Server CPU s/GB then | At 100,000/s: ack p50 ms | p99 | CPU s/GB |
| --- | --- | --- | --- | --- | --- | --- |
| Weft | Yes | 1,044 (1,009 to 1,079) | 6.5 (6.5 to 6.7) | 3.3 (3.3 to 3.4) | 7.2 (6.5 to 8.4) | 46 |
| Kafka 4.4.0, synced, 1 partition | Yes | 101 (97 to 140) | 21.8 (13.5 to 24.1) | 246 (180 to 255) | 824 (398 to 824) | 24 |
| Kafka 4.4.0, synced, 48 partitions | No | 234 (230 to 243) | 30.7 (29.1 to 31.3) | 304 (296 to 314) | 1,031 (773 to 1,102) | 67 |

![Latency against throughput, on disk](latency-on-disk.svg)

- Kafka has the producer setting with the highest peak in an earlier try, 12 producers with 1 MiB batches. Others may give it a lower latency.
  For one partition, 100,000/s is its peak and not half of it.
- Weft's nodes use nearly five cores even at 100,000/s, which is twice the CPU of one Kafka partition.
- Three copies at Weft's peak are 3.2 GB/s. `fio` synced 2.1 to 2.5 GB/s at best, so it understates this disk.
- 33% of batches were held at Weft's peak, and under 1% at 100,000/s.
- On another such machine the disk slowed to 0.4 GB/s once about 27 GB of distinct data was in use. With 8 GiB of retention for each broker, the peak there dipped to about 150,000/s.

### Failover, on disk

The longest that a publisher or a reader waited, in each of four trials at 600,000/s. [failures.md](../docs/failures.md) defines it.

```sh
bench/failover --retention 2GiB --rate 600000 --trials 4 --repairs 0 --seconds 2
```

| Node | Killed, ms | Paused, ms |
| --- | --- | --- |
| Only a broker | 140, 110, 108, **310** | 218, 228, 173, 237 |
| A shard's | 155, 140, 292, 289 | 272, 253, 225, 184 |
| The root's leader | 385, 224, 281, 240 | 298, 330, 250, 186 |

With no fault the p99 was 43 ms and the longest stall 61 ms. In six of the 24 trials the p99 was not back to normal after 2 s.

`bench/rolling-restart --seconds 45` restarted five nodes at 100,000/s with no error at the clients and a longest stall of 136 ms.

### Reads, on disk

In one run, `bench/reads --steps cold` replayed 1.3 GB/s with nothing in memory, where `fio` read 1.4.

### Against Kafka, on tmpfs

**Data is on tmpfs, where a sync does nothing.** Three rounds in alternating order on each of two machines, each
on fresh servers. A run is measured for 10 s, after 25 s of full load.

```sh
bench/compare --media tmpfs --cases kafka-48,weft --steps peak --tunings many --prime 17 --seconds 10
bench/main-job --data /dev/shm --retention 1GiB --publishers 1 --warmup 18 --seconds 6
```

| System, on tmpfs | Total order | Peak, thousand/s | Server CPU s/GB | Target |
| --- | --- | --- | --- | --- |
| Kafka 4.4.0, 48 partitions | No | 1,214 (811 to 1,274) | 12.8 (12.3 to 15.4) | |
| Weft | Yes | 2,189 (1,617 to 2,327), or 1.8 times | 6.3 (6.0 to 6.5), or 0.49 | Twice the rate, at a third of the CPU. **Both missed** |
| Weft, one publisher alone, three runs | Yes | 1,787 (1,722 to 1,837), or 1.83 GB/s | 6.1 (5.7 to 6.3) | 1.5 GB/s. Met |

- Round by round Weft had 1.30, 1.41 and 1.80 times Kafka's rate on one machine, and 2.58, 2.15 and 1.81 on the other. Their virtual CPUs
  waited 910 and 578 s for the host, in about 305 s. The two systems' best runs differ by 1.83 times. The CPUs waited 5 s in the runs of one publisher.
- Kafka has 128 producers with 128 KiB batches, its best setting in an earlier try. On the second machine its brokers took 13 to 16 cores
  and its clients 7 to 9. Weft's took 14 to 15, and 6.
- 40% to 43% of Weft's batches were held there, and 78% with one publisher.

### Reads, on tmpfs

One run, with every delivered message checked. The virtual CPUs waited 247 s for the host in these 186 s.

```sh
bench/reads --data /dev/shm --steps groups,relays,seeks
bench/reads --data /dev/shm --steps behind --behind-retention 17500
```

| Full groups, at the peak | Delivered, GB/s | Of loopback TCP's 20.1 GB/s | Ack p99 ms | Cores, servers + client |
| --- | --- | --- | --- | --- |
| 1 | 2.4 | 12% | 83 | 16.6 + 6.3 |
| 5 | 7.9 | 39% | 78 | 14.4 + 9.9 |
| 30 | 14.1 | 70%. Just meets 70% | 76 | 13.5 + 13.3 |
| 300 | 13.8 | 69%. **Misses** 70% | 57 | 11.5 + 15.9 |

That baseline is low. Other runs measured 18 to 24 GB/s, and against a usual 22 **both miss**, at about 64%. Both sides use the kernel's default, BBR.
With Reno, plain TCP gains far more than Weft does ([journal](reading-the-log.md#96-many-groups-and-tiny-batches-pacing-windows-and-names)).

| Case | Target | Result | Verdict |
| --- | --- | --- | --- |
| Five groups at 769,000/s, half of their peak | Delivery p99 within 5 ms of ack p99 | 8.0 against 7.9 ms. The medians are 3.9 and 3.8 | Met |
| One reader's replay from memory | 2 GB/s | 4.6 GB/s from the brokers, and 2.7 through two relays | Met |
| What brokers send to two relays, at 15,000/s | Level from 5 to 300 groups | 1.03 times the log with both. The 300 got 4.8 GB/s, but **ran seconds behind**, with a delivery p99 of 5.3 s | Met for the bytes |
| A reader of 1 topic in 100, or of 2 key slots in 256 | About 1% of the bytes | 0.96% and 0.83% | Met |
| From a seek to its first message, p50 / p99 | About the same in 100 M messages as in 1 M | 4.5 / 13.7 ms against 5.0 / 16.3 | Met |
| A reader 20 s behind, at 1,210,000/s, half of the peak | It catches up, and ack p99 at most doubles | 40 GB in 12.4 s. The p99 went from 7.0 to 16.8 ms | **Missed**: 2.4 times |

The last row is from another machine, which waited 4 s for its host. On the first, which waited 1,735 s in 178, half of the peak was only
321,000/s, and the p99 went from 78 to 98 ms.

### Tiny batches, on tmpfs

40,000 Zipf publishers, with one 100-byte message in each batch.

```sh
bench/main-job --data /dev/shm --retention 1GiB --publishers 40000 --size 100 --batch 1 --warmup 15 --seconds 10
bench/own-connections /dev/shm 400000 --warmup 30 --seconds 10
```

| Connections | Thousand batches/s | Ack p50 / p99 ms | Held | Target |
| --- | --- | --- | --- | --- |
| Shared, the peak of six runs on two machines | 1,795 (1,707 to 2,069) | 30 / 136 | 19% | 2,000. **Missed** by 10% |
| Their own, on ten nodes, one run of two | 401, of 400 offered | 56 / 457 | 8% | 400. Met |

The virtual CPUs waited about 130 s for the host in each of the first, and 265 s in the last. **The other run with own connections failed**:
it waited 968 s in 74, had only a quarter of the messages acknowledged, with no violation, and exited with 1. Its errors were not kept.

### TLS, on tmpfs

`bench/tls --data /dev/shm`: the main job's peak for 6 s, in three alternating rounds on fresh clusters.
The virtual CPUs waited 101 s for the host in these 191 s.

| | Thousand messages/s | Server CPU s/GB | Target |
| --- | --- | --- | --- |
| Plain | 2,290 (2,259 to 2,345) | 6.7 (6.6 to 6.8) | |
| TLS | 1,557 (1,546 to 1,626), or 68% | 9.6 (9.4 to 9.9) | 70%. **Missed**, narrowly |

### What the servers allocate, on tmpfs

`bench/allocation`, one run, sampled by the JDK's flight recorder on all five nodes. The virtual CPUs
waited 92 s for the host in its 145 s.

| Batches | Messages/s | MB/s | Bytes for each batch | Root | Index | Shard | Broker | Store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64 of 1 KiB | 200,000 | 38 | 12,039 | 8,181 | 969 | 1,263 | 674 | 832 |
| 64 of 1 KiB | 800,000 | 60 | 4,818 | 2,666 | 226 | 715 | 541 | 607 |
| One of 100 B | 150,000 | 74 | 492 | 340 | 11 | 91 | 17 | 32 |
| One of 100 B | 600,000 | 172 | 287 | 242 | 3 | 25 | 7 | 9 |

The target is no allocation for a message or a batch, and it is **missed**. Most of the first row is the cost of its 2,100 epochs a second.
In the last row, arrays from decoding (`Wire.readBytes`) are 145 bytes for each batch, and Raft entries (`Entry.encode`) are 32.

### Other loads and commands, on tmpfs

`bench/wide --data /dev/shm`, one run, with 3 s for each load. The virtual CPUs waited 166 s for the host
in its 231 s. These cases have no targets.

| Case | Result |
| --- | --- |
| 1 GB of 100-byte lines: `weft publish`, `weft read` | 3.1 and 2.2 s. With lz4 3.0 and 2.2 s, and with zstd 3.9 and 2.6 s |
| The same with `read --topic`, `read --format json` | 2.0 and 6.8 s |
| Peak with messages of 10 B, 100 B | 8.3 and 9.9 M/s |
| Of 1 KiB, 32 KiB, 1 MiB | 2.18, 2.41 and 2.24 GB/s |
| A future for each message, of 100 B and 1 KiB | 7.4 and 2.3 M/s |
| 1 KiB of noise with lz4, zstd | 1.45 and 0.71 M/s |
| One group; one that four members share | 2.45 and 1.69 M/s |
| Four readers, each filtering one topic of four | 1.76 M/s, with the load waiting for them as for full readers |
| 40,000 publishers with one 100 B message in each batch | 1.74 M/s |
| Opening 1 and 40,000 publishers in a cold JVM | 58 and 421 ms |
| Starting five nodes; a killed one, until it votes | 2.9 and 2.2 s |
| `weft --version`; `status`, `publish` and `read` | 417 ms; 591 to 746 ms |

## Every run of the second release

The commands are in the manual. Each cell is ack p50/p99, delivery p99 (ms) and server cores. Columns are the three rounds. No run had a
violation. "Old" is 2a076a4. "Wait" is how long the virtual CPUs waited for the host, in seconds.

```text
Main job at 77c8dbbe, 4 s. BookKeeper was primed for 9 s at 300,000/s. Wait: old 15, 1, 1; new 6, 3, 5.
old 6400   2.7/7.5 7.7 0.8       2.5/31.6 31.7 0.7     2.9/340.7 341.0 0.9
old 400k   6.1/12.3 12.4 7.1     5.8/10.8 11.0 6.6     6.6/13.5 14.2 6.9
old 600k   9.4/19.3 19.8 7.0     8.0/13.9 14.4 6.8     8.7/19.6 20.0 6.7
old 700k   10.8/49.7 52.2 7.2    9.1/22.1 22.6 6.9     11.4/26.3 26.7 6.7
old 850k   21.0/78.7 87.9 7.1    24.4/207.1 218.2 6.5  79.9/553.5 565.2 6.4
old peak   939,152               931,376               881,184
new 6400   2.9/11.6 11.9 0.9     2.8/15.9 16.1 0.9     2.8/53.2 53.5 0.9
new 400k   7.5/20.2 20.9 6.7     6.2/26.6 27.6 6.3     6.1/13.7 14.1 6.6
new 600k   8.8/36.3 39.8 6.9     9.5/31.6 32.5 6.7     8.1/24.0 24.6 6.6
new 700k   10.3/39.1 42.1 6.6    12.8/29.5 30.8 6.6    10.2/32.5 34.8 6.5
new 850k   17.0/66.7 75.3 7.2    39.3/681.0 688.1 7.0  19.6/53.2 59.0 6.7    (the second acknowledged 801,792/s)
new peak   946,512               747,600               825,920
BK 6400    1.4/4.1 9.1 0.4       1.5/5.3 8.5 0.4       1.4/4.4 7.1 0.4
BK 400k    2.2/12.3 20.3 5.7     2.6/10.0 16.0 5.6     3.2/11.1 15.3 5.5
BK 500k    2.9/13.6 21.3 6.7     4.2/25.0 29.6 6.0     4.8/18.4 22.8 6.1
BK 600k    3.6/15.6 19.2 6.4     5.9/24.7 29.7 6.0     10.6/38.7 44.4 5.9
BK peak    761,246               697,318               637,176

Main job at 59e5cb8e, 10 s. "Spread" is new with shard.gather.batches=0. Wait: old and spread 33, 2, 1; new 4, 1, 2.
old 400k        8.3/97.1 103.3 6.0    4.9/9.5 9.9 6.3      5.4/15.6 15.9 6.2
old 600k        14.2/129.3 140.9 7.1  9.8/26.3 27.1 7.1    9.5/25.7 26.7 7.0
spread 600k     11.8/30.3 31.1 8.1    11.9/32.0 32.9 7.5   9.6/24.0 24.6 7.4
new 600k        13.6/38.4 40.0 7.3    12.5/32.7 34.4 6.8   10.2/33.0 34.5 6.8
new 400k, 60 s  5.6/13.8 14.4 5.9     5.3/13.7 14.3 5.7    5.2/14.6 15.2 5.7   (p99.9 27, 23, 36)

Twelve nodes at 24a9612d, 3 s. Wait: old 433, 33, 37; new 280, 155, 30.
old single 100k    26.2/54.9 56.1 11.9    14.7/22.2 23.0 10.4    12.7/21.0 21.6 10.5
old single 200k    36.7/82.5 82.5 10.5    17.1/32.3 33.5 10.8    16.5/30.0 31.2 10.5
old single 5000    13.5/100.0 100.5 7.5   5.9/352.8 353.0 6.5    5.1/26.3 26.8 7.4
old dispatch 100k  29.7/63.9 66.4 8.7     12.9/22.8 23.0 10.4    10.9/22.6 23.2 10.1
old dispatch 250k  40.5/104.6 104.8 9.4   16.8/80.1 86.3 10.6    18.3/71.9 83.6 10.5
new single 100k    15.1/31.9 33.3 9.5     10.6/29.7 31.0 9.3     12.8/59.6 60.8 11.4
new single 200k    26.5/65.1 68.5 11.8    22.9/58.9 64.2 10.5    16.7/29.1 31.2 10.8
new single 400k    276/3072 3080 12.3     116/3019 3029 11.4     82/3183 3185 12.0
new single 5000    6.8/319.2 320.3 7.0    6.3/53.0 53.6 8.8      4.2/22.4 23.0 4.9
new dispatch 100k  15.1/41.3 44.2 9.5     10.8/23.9 24.7 8.7     7.6/17.9 19.0 8.0
new dispatch 250k  22.1/94.5 96.0 10.3    23.1/80.8 82.8 9.9     15.4/49.2 50.5 10.9
new dispatch 400k  33.7/232.3 237.6 11.2  45.4/1763 1764 10.6    41.5/316.2 323.3 12.0
new groups 100k    13.7/38.4 42.3 9.7     13.6/37.9 45.3 9.4     11.1/36.5 44.7 9.4
new groups 200k    17.2/43.4 50.9 10.8    18.8/46.5 56.4 10.8    25.8/59.5 66.0 11.3
Old groups and new shared were cut off by the command's time limit before their first line.

Failover at 6ac62676, 700,000/s: the publishers' and readers' stalls, in ms. Wait: 7, 6, 3.
no fault      279,795/s, p99 14,443   699,891/s, p99 38   364,301/s, p99 14,295
broker kill   957 153                 1211 108            165 42
broker pause  595 186                 777 164             213 70
leader kill   509 175                 894 150             566 144
leader pause  637 143                 596 148             952 372
```

Spread shards gave a slightly lower p99 at 600,000/s, but three short runs are too few to change the default. Readers stalled far less than
publishers, so the long stalls may be some publishers waiting behind a backlog, and not the time to detect a fault. That was not traced.
