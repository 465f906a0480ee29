# Each run behind the figures of release 0.4

**A later correction:** with `--retention 1GiB` or more, Weft's files were large enough to slow the test disk down, and BookKeeper's were not. [That](size-of-the-files.md) probably explains much of what is put down to hosts below.

The machines and the main job are as in [performance](../docs/performance.md#method) and [scale](../docs/scale.md#method). Cells list each run's ack p50 / p99 in ms. Hosts are shared and drift, so compare only within a table.

## The light load and the peak

0.4 is `a89afd95`, and each step is 5 s. The [journal](main-job.md#the-light-load-and-the-peak-of-04) has delivery times, cores and the first version's commands.

```sh
bench/point --retention 1GiB --prime 15 --prime-rate 100000 --warmup 1 --seconds 5 --rates 6400,0,6400
bench/point --systems bookkeeper --retention 1GiB --prime 10 --prime-rate 400000 --warmup 1 --seconds 5 --rates 6400,500000,0
```

| | 6,400/s | 6,400/s after a heavy load | 500,000/s | Peak, thousand/s |
| --- | --- | --- | --- | --- |
| **0.4** | 2.9 / 7.6, 3.2 / 11, 2.7 / 8.8 | 2.8 / 6.7, 2.7 / 7.5, 2.6 / 7.8 | Not run | 845, 823, 795 |
| 0.3 | 2.9 / 8.9, 3.2 / 8.1, 2.7 / 7.6 | 2.5 / 22, 3.2 / 8.4, 2.9 / 8.7 | Not run | 847, 745, 774 |
| The first working version | Not run | 3.5 / 6.9, 3.0 / 7.3, 3.5 / 8.2 | 17 / 38, 18 / 35, 17 / 48 | 748, 798, 784 |
| BookKeeper | Not run | 1.5 / 5.3, 1.4 / 5.0, 1.2 / 4.2 | 3.4 / 10, 3.4 / 12, 3.8 / 10 | 789, 724, 663 |

The peak of 0.4 lies within the range of 0.3's. BookKeeper answers a light load twice as fast, and peaks lower. It has one writer, and puts its second write on tmpfs.
The bare disk took 3.93, 3.91 and 3.84 GB/s of synced writes, or three copies of about 1.25 M messages a second.

## Release 0.4 against 0.3

These steady loads ran on **an earlier build**, `98ac7f9b`, and another host.

```sh
bench/point --retention 1GiB --prime 15 --prime-rate 700000 --warmup 1 --seconds 20 --rates 700000 \
  --then='--prime 0 --seconds 4 --rates 500000,0,6400' \
  --then='--workload dispatch --prime 8 --prime-rate 300000 --seconds 4 --rates 250000,500000'
```

For 0.3, add `--weft` with the `bin/weft` of `d17d22c1`. Cells list each run's ack p50 / p99 in ms.

| Messages/s | 0.4 | 0.3 |
| --- | --- | --- |
| 6,400, just after the peak | 2.9 / 8.4, 3.2 / 12, 2.9 / 10 | 2.4 / 6.3, 2.6 / 5.9, 2.6 / 7.1 |
| 500,000 | 5.0 / 13, 5.5 / 14, 5.3 / 13 | 10 / 29, 17 / 104, 13 / 121 |
| 700,000 | 7.9 / 22, 10 / 39, 10 / 59 | 14 / 27, 20 / 141, 15 / 93 |
| Peak, thousand/s | 1,044, 992, 973 | 896, 801, 804 |
| Server cores at 500,000 | 6.0, 6.0, 5.9 | 5.8, 5.7, 5.6 |
| `dispatch`, 250,000 | 5.6 / 15, 5.9 / 16, 6.1 / 17 | 9.8 / 47, 10 / 34, 8.4 / 38 |
| `dispatch`, 500,000 | 8.0 / 75, 8.6 / 122, 8.3 / 115 | 18 / 84, 31 / 234, 27 / 114 |

On a third host, that build held 600,000/s for 60 s at 10 / 38, 9.2 / 42 and 19 / 203. No lower rate was run for that long. It also ran single messages on twelve nodes:

```sh
bench/point --nodes 12 --retention 512MiB --workload single --prime 25 --prime-rate 250000 --warmup 1 --seconds 4 --rates 200000,400000,600000
```

| Messages/s | 0.4 | 0.3 |
| --- | --- | --- |
| 200,000 | 11 / 32, 12 / 39, 8.6 / 22 | 14 / 67, 13 / 35, 10 / 41 |
| 400,000 | 34 / 606, 77 / 527, 21 / 192 | 104 / 1,162, 49 / 128, 64 / 375 |
| Carried of 600,000, thousand/s | 512, 330, 447 | 363, 411, 480 |
| Server cores at 200,000 | 10.4, 10.6, 9.8 | 9.0, 8.5, 7.9 |

## Overload on thin links

[`bench/overload`](../docs/benchmark.md#overload-on-thin-links) runs three nodes with f = 1, links of 200, 300 and 400 Mbit/s, and data on tmpfs.
These are single runs at `d91e79a8`, but for `uneven`, with Weft's client. The peaks were 40 to 43 MB/s, and nothing was lost, unknown or wrong. Bold figures miss the target of 90%.

| Scenario | Part of the peak carried | Least share |
| --- | --- | --- |
| `overload` | 95% | 78% |
| `uneven` | 93%, 95%, 91% | 100% |
| `large` | 91% | 83% |
| `bursts`, `all-nodes`, `clients`, `cold-start` | 95%, 93%, 98%, 92% | |
| `leader`, `node` | **Just under 90%, and 87%** | |

On a busy machine the same build fell as low as 72%, and messages timed out in two runs. The [journal](main-job.md#overload-on-thin-links) has Kafka's client, and 0.3, which carried 38% in `overload`.

## Other loads

These are from builds before the release.

| Load | Result |
| --- | --- |
| [300 groups by topic](main-job.md#groups-in-04), one step of 3 s each | A delivery p99 of 17 ms at 100,000/s, and 23 ms at 200,000. It timed out at 400,000. A later build, on a host short of processors, had 221 ms at 200,000 |
| Groups that share keys, likewise | 35 ms at 50,000/s, and 604 ms on that later host. Both fell behind at 200,000 |
| [HTTP](http.md): 1 KiB, three nodes, f = 1, in memory | 194, 175 and 198 thousand/s at the peak, with a p99 of 42, 46 and 41 ms |
| [Conditional appends](conditions.md) | 104, 105 and 106 thousand/s, with a p99 of 22, 15 and 14 ms |
| [A flood against a quota](quotas.md), with Weft's client | It gets 97% of its quota. Another's p99 is 0.86, 1.04 and 1.10 times the usual, after the flood's first second |

## The archive

The nodes, the load and MinIO shared a 32-vCPU AMD EPYC virtual machine, with JDK 25. MinIO kept its files in memory, and used no TLS. Values are 1 KiB and incompressible.
Each figure is one run, and a star marks a host that was short of processors. **Most aims are missed.**

| Measure | Aim | Result | Command |
| --- | --- | --- | --- |
| One archiver on two cores | 400 MB/s | 298, 379, 396. With twice the backlog, 279\* | `bench/archive --data /dev/shm --nodes 3 --faults 0 --messages 5000000 --archivers 1,4` |
| Four archivers | 3.5 times that | 1,024 MB/s, or 2.7 times the median | The same |
| The main job at 480,000/s, with the brokers archiving | It keeps up, within 1.25 times the ack p99 | It keeps up. The p99 rises from 9.1 to 15.1 ms, and the nodes' cores from 6.0 to 9.7 | `bench/archive --latency 480000 --store /dev/shm` |
| One reader of 3.7 GB, with 50 ms for a request to the store | 500 MB/s | 353\*, 436, 379. In a second pass, 442\*, 539, 433 | `TMPDIR=/dev/shm bench/archive-replay` |
| A topic with 1% of those bytes | Fetches under 3% | 1.07% in all three | The same |
| One key's 20 messages among 100 M of 32 bytes, in segments, over HTTP | 50 ms, under 10 MB | A median of 219 ms, and 641 for the first. 2.5 MB of blocks, besides footers and key pages | `bench/archive --nodes 3 --faults 1 --one-key 100000000` |

## Starved clients on 48 brokers

Five clients were starved for up to 16 s at a time. A bare round trip from their machines then took 50 to 80 ms in place of 4. The other clients went on, and each starved one caught up.
With the clients on any machines, one stayed behind throughout: at 3.6 M its ack p99 was 8.4 s, against 106 ms in the median client. Offered 4 M, that run carried 3.8 M, with a p99 of 5 s.

## Measured on earlier releases

These runs are of release 0.2, and have not been repeated.

### What does the loss of a zone cost?

Three zones with 4 ms for a round trip between them, `rack` set, 12 brokers and 200,000 messages a second. A zone with the leader, another voter, two shards and four brokers is cut off for 20 s.

| Measure | Result |
| --- | --- |
| Ack p50 / p99 before | 38 / 72 ms |
| Longest stall of a publisher, and of a reader | **1,207** and 1,212 ms |
| Bytes that cross zones for each byte published | 2.7, of which 0.5 go to readers |
| All histories checked together | 0 violations in 14,600,000 messages |

### Do relays add up?

300 groups that each read everything, on 75 machines, with 6 brokers and batches of 16, in steps of 6 s, on links of 200 MB/s. Each reader then took turns at all relays, where it now keeps to one. Cells are GB/s delivered, and the delivery p99 in ms.

| Offered for each relay | 6 relays | 12 | 24 | 48 |
| --- | --- | --- | --- | --- |
| 210 MB/s | 1.26, 81 | 2.51, 125 | 5.04, 85 | 9.66, 580 |
| 320 MB/s | 1.93, 245 | 3.74, 535 | 7.24, 803 | 14.5, 5,005 |
| 400 MB/s | 2.54, 1,216 | 4.81, 1,886 | 7.28, 4,039 | 17.1, 10,207 |
