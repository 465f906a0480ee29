# One command for a run on many machines

**Problem.** The earlier `bench/machines` had no readers, started a cold client for each rate, followed a clock that had to allow for the slowest
start, and left the histories to be copied off the machines. The runs with readers were done by hand, and of the best one only a summary
survives ([102](102-why-all-readers-stalled.md)). In the largest, each process checked only its own history ([69](69-a-thousand-machines.md)).

## Choices

- **A reporter in place of a timetable.** The first machine waits until all are ready for a step, and then names its time. A step now
  costs about 4 s beyond its warm-up, and an overloaded one delays the next and does not spoil it. The reporter hands out only times and
  the id of the leader or of a shard's owner. With 999 threads in its own process standing in for machines, the last heard a notice after 3.7 s, so the
  lead is 1 s and 4 ms for each machine. It has not yet been run with more than 28 real ones.
- **One warm client for all rates** (`weft bench --in-step`). New JVMs had doubled the p99 ([101](101-old-and-new-on-the-same-machines.md)).
- **Histories go to the reporter**, and are checked there together.
- **Skew is within each client process.** The heaviest publisher of 40,000 would send 9% of the log, which at 4 M messages a second is more than
  one machine's link. So the heaviest of all is lighter than the workload file says. The share of messages in batches is kept.
- **Kafka gets a topic for each client**, as Weft's groups do. With one topic, every client would have read the whole log.
- **Each machine sends an empty datagram to the voters, the sequencers and its neighbours every 10 s.** Large networks of tunnels drop idle paths, and
  a failover would pay for setting them up.

**Wrong at first.** Bytes sent were three times too high, as the tunnels' own connections were counted. Bytes written, taken from the process, were up to three times
too high once files were reused. They now come from the cluster's connections alone, and from the disk.

## The rehearsal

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
