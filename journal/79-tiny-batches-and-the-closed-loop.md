# Tiny batches again, and what holds a closed loop

Runs are on tmpfs, on 32-vCPU machines of their own, and single. Compare only within a table.

## 2 M batches a second

`weft bench --publishers 40000 --size 100 --batch 1`, for 5 to 7 s after 15 to 18.

| Commit | Batches/s | Ack p50 / p99 ms | Client loops, µs | Brokers, µs | What changed |
| --- | --- | --- | --- | --- | --- |
| 40f8c18 | 1,408,000 | 29 / 386 | 4.2 | 2.5 | Nothing: entry 73's 914,000 was a crowded machine |
| ce9a81a | 1,402,000 | 23 / 235 | 4.5 | 2.0 | Slots taken in turn and read ahead. The shard's table |

`Ring.find` fell from 19% of a lane to 1%, which entry 73 had failed to get by reading ahead alone. The rate did not move,
since the limit was in the client. There a loop took its outbox's lock four times for a batch, and now takes it twice. It
lowers the shared count of buffered bytes once in a turn. The benchmark has six generating threads for so many publishers, in
place of four. These were measured only together, and with others' changes to reading.

| 8681b02, on another host | Batches/s | Ack p50 / p99 ms | Client loops, µs | Servers and client, cores |
| --- | --- | --- | --- | --- |
| Defaults, with 96 MiB in flight | 1,996,000 | 18 / 66 | 3.0 | 10.2 and 10.5 |
| `--in-flight 32MiB`, after only 7 s | 1,330,000 | 16 / 39 | 3.9 | 9.1 and 9.1 |
| `--in-flight 48MiB`, `lanes=2` | 1,579,000 | 17 / 56 | 3.4 | 13.0 and 9.1 |

**A wrong guess:** that less in flight would keep batches in the cache. It only makes each turn smaller. At the top one of the
benchmark's threads is 94% busy and delivery trails by 37 ms, so the one reader is likely the next limit. The hottest publisher is
near another: its 180,000 batches a second fit a window of 4,096 only while an acknowledgement takes under 23 ms.

## The main job

It stopped at 2.0 M messages/s with no thread saturated, so we looked for a window that was too small. At 8681b02, for 4 s each:

| Flags | Thousand/s | Ack p50 ms | Busiest broker lane | Servers and client, cores |
| --- | --- | --- | --- | --- |
| `--in-flight 32MiB` | 1,532 | 18 | 74% | 12.3 and 5.0 |
| None, so 96 MiB | 1,917 | 45 | 80% | 14.3 and 5.7 |
| `--in-flight 256MiB` | 2,001 | 92 | 83% | 14.2 and 6.4 |
| `--readers 0` | 2,129 | 42 | 87% | 12.1 and 3.7 |
| `lanes=2` | 2,064 | 43 | 58% | 18.0 and 6.1 |

It is no window of the client's. A node's one lane is nearly full, mostly with the kernel's copies, and a second lane costs four
more cores for 8%. Little is left to remove in the client: its checksums and the benchmark's own making and checking of
payloads took 1.2 of 14.6 cores in a profile at 1 GB/s. Most of that looks like the first touch of cold buffers, which the next user
of them would pay instead.
