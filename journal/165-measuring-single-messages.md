# Measuring traffic that arrives one message at a time

## Problem

Every headline figure came from batches of 64, which hide the cost of each frame, wake-up and sync. Aeron Cluster and
BookKeeper had been run only under a separate harness, with no reader and no checks.

## The workload

`dispatch.conf` keeps Zipf's law for messages, and lets only the 100 heaviest of 40,000 publishers send batches. A
publisher is drawn in proportion to its messages divided by its batch, so a batch lands at a random time, and the
offered rate varies by a percent or two in a short run. Advancing the schedule by each batch's size would have made the
rate exact, but every batch would be followed by a pause, which real traffic does not have. That was not built.

`bench/point` runs all its rates in one client process, as a new JVM for each would be cold. To measure an older release it
puts today's generator and checker classes before that release's jars, so the client under test is the old one too.

The highest rate within an ack p99 of 20 ms, at 2a076a4, on one 32-core machine with JDK 25, on disk:

```sh
bench/point --weft ../old/bin/weft --workload dispatch --seconds 5 --search-runs 5 --nodes 12 --search 120000
```

| Nodes | Three searches | At a fixed rate |
| --- | --- | --- |
| 5, from 200,000/s | 187,500, 250,000 and 281,250/s | 200,000/s: p99 15 to 21 ms, 8.3 server cores, 99,000 wake-ups/s |
| 12 | 37,500, 82,500 and 97,500/s | 60,000/s: p99 16 to 34 ms, 8.8 server cores, 141,000 wake-ups/s |

The p99 rises slowly near the bound, so one unlucky trial moves a search far. Quote fixed rates beside it.

With no servers (`--systems memory --workload single`), the benchmark made, acknowledged and checked 500,000 single
messages a second on 1.8 cores. The machine was overloaded by other work, so that run says nothing of its latency.

## The other systems

They run as drivers of `weft bench`. docs/benchmark.md lists what is in their favour. Ack p50 / p99 in ms, as the range of
three rounds of 3 s on the same machine, with Weft at 2a076a4 and five nodes. The drivers were those of 828161a. Aeron's
rows and all of `dispatch.conf` have two rounds. No run had a violation.

```sh
bench/point --weft ../old/bin/weft --systems weft,aeron-5,bookkeeper,kafka-1-synced --workload main \
  --rates 6400,100000,300000,0 --prime 7 --prime-rate 200000 --warmup 1 --seconds 3 --drain 3
```

| Load | Weft | Aeron, five members | BookKeeper | Kafka, one synced partition |
| --- | --- | --- | --- | --- |
| Main job, 6,400/s | 3.0-3.6 / 11-12 | 2.3-2.5 / 3.5-4.6 | 1.4-1.7 / 4.1-4.9 | 7.1-8.8 / 15-19 |
| 100,000/s | 4.5-5.0 / 11-15 | 2.3-2.7 / 7-28 | 1.3-1.4 / 5.2-5.9 | 136-152 / 231 |
| 300,000/s | 5.9-6.4 / 19-31 | 3.7-5.2 / 199-216 | 1.8-2.1 / 5.6-8.1 | Fell behind |
| Peak, thousand/s | 866-968 | 304-351 | 651-726 | 236-250 |
| `dispatch.conf`, 2,000/s | 3.6-4.0 / 8.6-9.1 | 1.8-2.0 / 2.6-6.5 | 1.1-1.3 / 3.2-4.8 | 58-74 / 126 |
| 100,000/s | 6.7-7.7 / 14-16 | 2.6 / 32-81 | 1.6-1.7 / 6.8-6.9 | 129-163 / 232-278 |
| 250,000/s | 9.2-10 / 23-25 | 3.7-4.8 / 138-231 | 1.9-2.0 / 6.8-8.9 | Fell behind |

BookKeeper is the one to beat. Under the earlier harness its p99 at 100,000/s was 45 to 131 ms. The likely cause of the
gain is that its journals are now written over, but that was not measured by itself. Aeron's archive refuses a file that
exists, and putting off deletion did not remove its tail, whose cause is not known.

Aeron gave no result in one start of five. A second election at the start was seen in another run, so the leader is now
appointed; that this was the cause is a guess. Kafka had twelve producers, which may be too many for single messages on
one synced partition. `--tuning few` has one, and has not been measured.
