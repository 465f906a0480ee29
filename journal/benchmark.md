# How is speed measured without flattering it?

## 45. Keeping the benchmark honest

Every speed decision rests on `weft bench`, and it shares the machine with the servers. It has to be hard to flatter and
cheap to run. All figures here are single short runs on 32 cores that other builds and clusters were using (load average
20 to 55). They decided the benchmark's design, and say nothing about Weft's or Kafka's speed.

### Ways to flatter a result, and what stops each

| Way | What stops it | Test |
| --- | --- | --- |
| Send less when the cluster is slow | The schedule is fixed in advance, and clocks start when a message is due | `loadThatIsRefusedIsStillTimed` |
| Leave out what never finished | It counts with the time that it had waited, and fails a search | `loadThatIsNeverAnsweredIsStillTimed`, `aReaderThatIsStuckIsStillTimed` |
| Count the drain as throughput | Rates count only what finished in the window | |
| Payloads that compress or repeat | A new mask for each message; zstd at level 9 saves under 0.1% | `payloadsDoNotCompress` |
| Count messages without reading them | Every byte is checked, and every run's history goes through the checker | `wrongAnswersAreViolations` |
| A badly tuned Kafka | Shared producers, even partitions, and the fastest of three settings, picked on runs that are not reported | |

Arrivals are not Poisson. Each falls at random within a slot of its own, so that a short run offers the rate that was
asked for. This is smoother than independent senders would be; the `burst-*` keys add roughness.

### The cost of checking

A checksum of each payload would need the sent values at the reader, in another process. A shared pool of random bytes
would repeat. Neither was built. A payload is instead a function of its own label, so making and checking are one pass of
XOR over a 16 KiB table. Timed with a throwaway loop at e2985d3:

| Step | Cost |
| --- | --- |
| Make a 1 KiB payload | 48 to 86 ns |
| Check one that is not in the cache | 84 to 240 ns, so 4 to 12 GB/s for a reader's thread |
| One generator thread with a driver that acknowledges at once, at 45e2d01 | 12 M messages/s in batches of 64, or 2.6 M batches/s of one |
| History of 20 M single messages from 40,000 publishers | 24 bytes in the file and 32 on the heap for each |

The history is checked after the run, so the checker takes nothing from the measurement. It first took 870 ns a batch.
Of that, 380 ns was the last pass, where `BitSet.nextClearBit` ran to the end of a full page for each message. With that
fixed and primitive maps it takes 460 ns, so a minute at 2 M batches/s takes about another minute to check. A checker that
streams in bounded memory was not built: histories of several processes come in no common order.

### Two things that the first version got wrong

**Its own collector.** With the JVM options of the other commands, G1 grew the heap to 13 GB and paused for 40 to 90 ms
under `tiny.conf` with no rate. Memory is slow to touch for the first time here. At 5eb0c26, with
`weft bench bench/workloads/tiny.conf --rate 100000 --seconds 5 --warmup 4`:

| JVM options | Send lag p99 | Ack p50 | Ack p99 |
| --- | --- | --- | --- |
| G1, growing | 17.7 ms | 8.3 ms | 54 ms |
| ZGC | 1.8 ms | 4.2 ms | 36 ms |
| G1, young generation fixed at 256 MiB | 2.2 ms | 4.1 ms | 34 ms |

The first row ran first, so some of its latency may be colder servers; its send lag is the client's alone. The benchmark
now fixes the young generation, at 512 MiB, and reports `client_gc_ms`. Pauses are never subtracted.

**Load with no rate ignored readers.** Publishers outran the reader until retention overtook it: 1,135k messages/s
acknowledged and 115k delivered (`bench/compare --cases weft --media tmpfs --retention 768`, at 45e2d01). Such load now waits
for the slowest full reader, and `bench/main-job --data /dev/shm --retention 768MiB` gave 726k and 746k. The cost is that
a run with no rate cannot show whether readers slow publishers. Use `--rate` for that.

### Kafka is slow for a long time after it starts

With 48 partitions on tmpfs, four successive runs of 5 s on one cluster gave 22k, 342k, 801k and 1,005k messages/s, the
last two with the same settings. So `bench/compare` gives both systems 20 s of unreported load after each start. Whether
that is enough, and whether this driver reaches the 1.9 M/s that Kafka gave with no consumer, was not measured.

## 76. Going wide

`bench/wide` times what the main job leaves out. Its first run, at a load of 90 to 150 on 32 cores, showed only that the cases
work. These are from `bench/wide --data /dev/shm` at 8681b02, **on tmpfs**, on a quiet 32-core machine of its own with JDK 25. One
run each. "Before" is the same commit without the changes to `publish`, `read`, `--version` and zstd that follow.

| Case | Before | After |
| --- | --- | --- |
| 1 GB of 100-byte lines: `publish`, `read` | 3.95 s, 3.66 s | 2.43 s, 1.94 s |
| `read --topic`, `read --format json` | 3.13 s, 7.02 s | 2.80 s, 6.42 s |
| With lz4 | 3.65 s, 4.08 s | 2.91 s, 2.26 s |
| With zstd | 3.85 s, 2.82 s | 3.20 s, 2.71 s |
| `--version`; `status`, `publish`, `read` | 594 ms; 505 to 548 | 359 ms; 489 to 598 |
| Five nodes up; a killed one up and voting again | 2.9 s | 2.75 s; 2.1 s |
| Opening 1 and 40,000 publishers in a cold JVM | | 40 ms, 410 ms |

Plain `read` did not change, and still differs by 1.7 s. So the files' rows prove no gain. On a crowded machine two pairs gave
`publish` 10.4 and 11.0 CPU seconds before and 10.6 and 9.2 after, and JSON 17.2 and 15.2 against 13.7 and 15.0.

| Closed loop, every byte read | Thousand messages/s | MB/s |
| --- | --- | --- |
| 10 B, 100 B | 9,240, 8,459 | 92, 846 |
| 1 KiB, 32 KiB, 1 MiB | 2,082, 68, 1.9 | 2,132, 2,232, 2,008 |
| A future for each message, 100 B and 1 KiB | 6,311, 1,909 | 631, 1,955 |
| 1 KiB of noise with lz4, and with zstd (740 before) | 1,481, 745 | 1,516, 763 |
| Four filtered readers, a quarter each | 1,657 | 1,697 |
| A group; one shared by four | 2,164, 1,521 | 2,216, 1,557 |

**Filtered readers** were the worst gap. On 16 shared cores they got 9% of what was published and fell behind retention. They
keep up here, after brokers were given more loops for feeds, but the machines differ too. When the CPU is short, publishers
still outrun them.

**zstd** made a new context for every batch. In a loop on one thread, in CPU s/GB:

| Batch of text | Compress, new context | Kept | Expand, new context | Kept |
| --- | --- | --- | --- | --- |
| 2 KiB | 10.1 | 3.0 | 7.5 | 1.0 |
| 64 KiB | 0.9 | 1.0 | 0.4 | 0.2 |

So contexts are kept, for small batches. We had expected that to lift the row with noise too, and it did not.

**Command start** was the worst gap at first. `status` loads 2,400 classes. Its CPU time, on the same crowded machine:

| Option | CPU seconds |
| --- | --- |
| As it was | 2.0 to 2.2 |
| `-XX:ArchiveClassesAtExit` | 1.4 to 1.6. The run that writes the archive takes 4.0 |
| A static archive from a list of classes | 1.2 to 1.3 |

An archive fits one JDK, so it cannot be shipped, and making it in the build would slow every build. Writing it at exit puts
a delay and a risk into a real `publish`. So a command's first run only lists its classes, and the next starts the dump in
the background. That costs 4 CPU seconds once for each command and build. Nodes have no archive.

Half a second is left. picocli's classes are still loaded from their jar. On a crowded machine, medians of five runs of `status`
on JDK 25 were 0.87 s as it is, 0.93 s with the serial collector, 0.90 s with C1 alone and 0.81 s with `-XX:+AOTClassLinking`.
None was kept. `--version` built every command's model, and now builds none.

**`publish`** looked for line ends a byte at a time, and now takes eight. That search is now 4% of its working threads, and no
gain showed in the whole: 7.4 CPU seconds before and 8.2 after, with a profiler attached, for 500 MB. The compilers take as much as the
main thread and the loop together, in `read` too.

At `bad5014` the four filtered readers fell behind again, and read 19% of 1.94 M/s. A run with no rate does not wait for them,
so they keep up only when the publishers happen to be slower. That is not mended.

## 165. Measuring traffic that arrives one message at a time

### Problem

Every headline figure came from batches of 64, which hide the cost of each frame, wake-up and sync. Aeron Cluster and
BookKeeper had been run only under a separate harness, with no reader and no checks.

### The workload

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

### The other systems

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

## 240. One command for a run on many machines

**Problem.** The earlier `bench/machines` had no readers, started a cold client for each rate, followed a clock that had to allow for the slowest
start, and left the histories to be copied off the machines. The runs with readers were done by hand, and of the best one only a summary
survives ([102](epoch-log.md#102-why-all-readers-stalled-together)). In the largest, each process checked only its own history ([69](many-machines.md#69-a-thousand-machines)).

### Choices

- **A reporter in place of a timetable.** The first machine waits until all are ready for a step, and then names its time. A step now
  costs about 4 s beyond its warm-up, and an overloaded one delays the next and does not spoil it. The reporter hands out only times and
  the id of the leader or of a shard's owner. With 999 threads in its own process standing in for machines, the last heard a notice after 3.7 s, so the
  lead is 1 s and 4 ms for each machine. It has not yet been run with more than 28 real ones.
- **One warm client for all rates** (`weft bench --in-step`). New JVMs had doubled the p99 ([101](flow-control.md#101-the-old-code-and-the-new-on-the-same-machines)).
- **Histories go to the reporter**, and are checked there together.
- **Skew is within each client process.** The heaviest publisher of 40,000 would send 9% of the log, which at 4 M messages a second is more than
  one machine's link. So the heaviest of all is lighter than the workload file says. The share of messages in batches is kept.
- **Kafka gets a topic for each client**, as Weft's groups do. With one topic, every client would have read the whole log.
- **Each machine sends an empty datagram to the voters, the sequencers and its neighbours every 10 s.** Large networks of tunnels drop idle paths, and
  a failover would pay for setting them up.

**Wrong at first.** Bytes sent were three times too high, as the tunnels' own connections were counted. Bytes written, taken from the process, were up to three times
too high once files were reused. They now come from the cluster's connections alone, and from the disk.

### The rehearsal

At 09f1183, JDK 25, f = 2, one run each. All machines have four cores and a disk: 5 voters, 4 sequencers, 12 brokers and 6 clients, with 10,000
publishers and 72 groups that between them read everything. Steps take 6 s, after 12 to 18 s of warming. A broker's link gave 292 MB/s (175 to 376), which allows 1,108,000 messages a
second. A round trip took 2.25 ms, and a sync 0.38 ms. There was no violation.

| Ack, and delivery, p50 / p99 in ms | 09f1183 | 2a076a4 | Kafka, unsynced |
| --- | --- | --- | --- |
| 200 single messages a second | 13.9 / 22, 13.4 / 22 | 15.9 / 36, 17.2 / 39 | 8.2 / 21, 8.7 / 22 |
| That ack p50, in round trips | 6.2 | 7.1 | 3.6 |
| 50,000 single | 21 / 40, 21 / 44 | 24 / 51, 44 / 125 | 50 / 99, 51 / 101 |
| 120,000 single | 24 / 45, 24 / 48 | 29 / 82, 82 / 208 | |
| 300,000 in batches of 64 | 14 / 24, 14 / 24 | 20 / 50, 41 / 109 | |
| 450,000 in batches of 64 | 20 / 41, 20 / 49 | 26 / 77, 61 / 154 | |
| The peak, closed loop, messages a second | 898,000, or 81% of the links | 690,000 | |

**Three zones** with 4 ms for a round trip, `rack` set, and 200,000 messages a second: 3.38 bytes crossed zones for each byte published, 0.65 of them to
readers. A paused leader cost 240 ms and a shard's killed owner 220. **Cutting off a zone** with the leader, another voter, two sequencers and four brokers
**stalled publishers for 1,479 ms**, where the aim is 1,000. A new leader stood within 0.4 s, but two of the four brokers were declared dead 0.5 s after the others. A shard's
takeover took 378 ms, and only then did its new owner find that two of its replicas were silent.

**Relays.** With two relays and twelve groups that each read everything, the delivery p99 was 1.6 s at 120 MB/s a relay, and 210 MB/s was not held. One relay sent three times
as much as the other at 160. One client's link had measured about 115 MB/s, so the cause is not known.

## Columns and steps, as of 0.6

### `weft bench`

A thread with over 10,000 batches a second makes them in rounds 0.4 ms apart, and that wait counts too. `late-readers` and `crashing-readers` are left out of `delivery_ms`, and the `timeline` has their `late_behind_ms`.
Shares are max-min fair among one process's publishers, and no more than had fallen due by half-time. `held_share` counts batches that reached their shard ahead of an earlier one. `client_gc_ms` is not taken out of the latencies.
A value under 32 bytes carries its label as its key, so the cluster moves 32 more bytes than are reported. `--search` stops within 3% of a rate that failed.

A reader times only the messages of its own process, as clocks differ, unless both have `--one-clock`. Processes that differ in `--first-topic` must not share a topic or read without a filter.

`weft bench ordering` sends descriptors straight to the shards. One batch in eight comes before its predecessor, 1% come twice, and one in 10,000 leaves a gap, half of which end in a loss. Without `--rate`, its latency is mostly that of the `--window` in the queue.

These fields of its JSON are not in the manual:

| JSON field | Meaning |
| --- | --- |
| `acked_bytes_per_s`, `delivered_bytes_per_s` | Bytes of values only |
| `messages` | Totals with warm-up and drain: `acknowledged`, `acknowledged_and_read`, `delivered`, `lost`, `unknown`, `unanswered`, `unsent`, `undelivered` |
| `client_gc_ms` | How long the collector stopped the benchmark itself in the measured seconds. It is not taken out of the latencies |
| `client_errors`, `open_seconds` | Failed calls that the run carried on after, and the time to open all publishers |
| `timeline` | For each second: `acked`, `delivered`, `ack_p99_ms`, `ack_max_ms`, `delivery_p99_ms`, `delivery_max_ms`. The warm-up's seconds are negative |
| `workload`, `histograms` | Every setting in force, and HdrHistograms in microseconds for merging |

### `bench/point`

It needs `fio` to time the bare disk first, on files as large as the cluster's.

| Column | Meaning |
| --- | --- |
| `offered`, `acked` | Messages a second |
| `ack`, `deliv`, `lag99` | Milliseconds. `lag99` is the p99 of `send_lag_ms` |
| `server`, `client` | Cores. The client is the whole benchmark: generator, publishers, readers and their checks |
| `wake/s` | Times that a thread of a node went to sleep |
| `sync/s` | The nodes' `weft_*_sync_seconds_count`, warm-up included |
| `disk MB/s`, `files GB` | What the whole device wrote, and the size of the system's files afterwards |
| `viol` | Violations. Messages that were lost, unknown, unsent or undelivered follow as `left over` |

### `bench/readers` and `bench/reads`

| Column | Meaning |
| --- | --- |
| `sent/B` | The loopback's bytes for each that is delivered, less that load's too |
| `stall` | The longest wait in ms of a reader that is neither late nor crashing |
| `gained` | How quickly the slowest late reader catches up. The others' p99s follow, as means of the seconds before and meanwhile |

A member crashes by closing its sockets without a word. The checker finds what its group skips, but allows any repeat.

`bench/reads --steps STEPS` needs `iperf3` and `fio`.

| Step | What it shows |
| --- | --- |
| `groups` | Bytes delivered to 1, 5, 30 and 300 full groups, against plain TCP over loopback. Latency with five at half of their rate |
| `relays` | One reader's replay from memory, directly and through relays. The bytes that a 1% filter gets, and that leave the brokers for 5 and 300 groups |
| `divided` | The bytes that brokers and relays send when filtered readers read each message once between them |
| `rare` | The bytes that replicas read for a cold replay of one message in 10,000, among large batches and among single messages |
| `cold` | A replay with the segments dropped from the page cache, against `fio` on the same files |
| `behind` | How long a reader that starts 20 s behind takes to catch up, and the ack p99 before and meanwhile. The load is half of what the cluster held for 25 s with trimming under way. If it is not held until the reader begins, the run is marked, and repeated at half of the slowest 5 s |
| `seeks` | From a seek to its first message, in logs of 1 M and 100 M messages of 50 bytes |

On tmpfs, `behind` needs room for 22 s of a faster log: `--behind-retention 17500` takes about 90 GB of memory.

### `bench/overload` and `bench/uneven`

| Scenario | Load | `of peak` is |
| --- | --- | --- |
| `overload`, `uneven`, `large` | 150% of the peak: spread evenly, by Zipf's law, or as messages of 1 MB from about a hundred publishers | What is acknowledged |
| `all-nodes`, `leader`, `node`, `clients` | 75%, and those processes are paused for `--stall` seconds | The rate at which the backlog drains. A dash means that there was none to measure |
| `cold-start` | 75%, and all nodes are killed and started again | The same |
| `bursts` | 75%, nearly all of it in one second of each ten | The same |

`least` is `least_share`, `wrong` counts violations, and `inbound` is the bytes that entered the nodes for each that was acknowledged. The targets are 90% of the peak, half of a fair share, and
no message that is lost or unknown. `--client` takes the load's client from another checkout.

`bench/uneven` does [a whole run](../docs/benchmark.md#a-whole-run) in network namespaces: five voters, three clients, and eight brokers whose links range from 129 to 502 MB/s, with a round trip of 2 ms.
Links and batches are divided by `--scale`. It prints the share of the links that is carried within `--bound`, and each fault's slowest acknowledgement. It needs root and an idle machine with many cores.

### `bench/machines`

| Flag | Use |
| --- | --- |
| `--rates` | Steps in one warm cluster, in messages a second in all. Make the first long enough for trimming to begin. Clients share a rate in proportion to their measured links |
| `--groups`, `--each-reads`, `--fan-out` | Groups that each read a `topic`, which has so many of them, or `all` of the log. Publishers are skewed within each client |
| `--members` | Groups share their keys, with so many members on each of their clients. With more clients than topics, several have each topic |
| `--secure` | TLS and a token, from the folder that `weft init --nodes` wrote for all the hosts |
| `--relays`, `--rack` | Relays, and the machines of one rack or zone. With racks, the report has the bytes that cross them |
| `--weft`, `--system` | Another release, or `kafka` or `kafka-synced`, on the same machines. Kafka gets a topic for each client, with a partition for each broker |
| `--fault` | Kills, pauses or restarts the root's leader, a shard's owner or named machines, during the last step. With `--weft`, restarts are a rolling upgrade from that release |

A second is `disturbed` if its ack p99 or its slowest delivery is over twice the usual one. The report lists such seconds, so faults made from outside
show too. After a fault, the cluster is `normal` from the first three calm seconds in a row. A second's p99 is that of its worst client.

`bench/starved` cuts a client's own link to a third, and prints how quickly its backlog drains afterwards. `bench/first-failover` prints when the election, the takeovers and the verdict of a new cluster's first failover ended.

### Other systems

The scripts build `bench/peers` with `-Ppeers`, and `weft bench --driver` loads its drivers. The case `memory` has no servers, and shows the cost and the limit of the benchmark itself.

`--peer-set` takes `idle-us` (50) and `window-mib` (4) for Aeron. For BookKeeper it takes `window` (64 entries),
`entry-kib` (256) and any setting of a bookie.

`bench/compare` is the thorough way, and needs `fio` to measure the disk. It fetches the other systems from Maven
Central. For each round it starts every case afresh, in alternating order, on disk and on tmpfs. Kafka runs with 1 and 48
partitions, synced and not, and always with one topic. The case `weft-kafka` is Weft under Kafka's client, with 48
partitions and a listener on each node. Each start is followed by `--prime` seconds of unreported load. It tries four
producer settings for each Kafka case and keeps the fastest, where `bench/point` uses the one in `--tuning`.
`bench/results/` gets every result, `report.md`, and a chart of latency against throughput for each medium.

The whole comparison takes several hours. Results add up in the folder, so it can be run in slices:

```sh
bench/compare --media disk --cases weft,kafka-48-synced --steps fio,peak --rounds 1
bench/compare --media disk --cases weft-kafka,kafka-48-synced --steps peak  # Kafka's client at both
bench/compare --media disk --steps curve --loads '' --rates 100000      # one rate for all
bench/compare --steps peak,search --workload dispatch                    # another workload
bench/compare --rounds 0                                                # only the report
```
