# Eight separate brokers

**The question,** written before the run. In the simulator, and in namespaces on one machine, a link has a fixed rate and a packet costs nothing. On separate machines the traffic
takes the brokers' own processors, so a broker's capacity moves with its load, and each has a disk of its own. Does placement by capacity then still settle, and carry 85% of the links within 60 ms?
And do the one log and the new read path hold there through a killed and a paused broker? Eight brokers are the fewest on which the choice of replicas matters and for which 0.3 has figures.

## The runs

Eighteen machines of four cores, with round trips of 1.5 to 3 ms and brokers' links from 286 to 564 MB/s. Each is one run, in this order, with JDK 25 and 2 GiB of retention.

```sh
bench/machines --roots 1-5 --sequencers 1-5 --clients 6-10 --brokers 11-18 --groups 60 --seconds 8 --warmup 2 --rates 400000:25,700000,800000,900000,0
```

| Ack p50 / p99, ms | Copy sets, 2771f5c1 | The ring, 6d4bb325 | 0.3, d17d22c1 |
| --- | --- | --- | --- |
| The links allowed | 1,116,000 | 1,112,000 | 989,000 |
| 400,000, cold | 29 / 87 | 28 / 67 | 26 / 64 |
| 700,000 | 24 / 72 | 42 / 205 | 31 / 118 |
| 800,000 | 29 / 91 | 41 / 150 | 33 / 170 |
| 900,000 | 34 / 99 | Carried 752,000 | Carried 855,000 |
| The peak | 1,044,000 | Not run | 891,000 |

The first two differ by placement alone, so that is its own gain. **The ring with the new store did worse than 0.3,** on links that measured faster. That was not traced, and neither were the four verdicts of death in its logs.

With 2771f5c1 at 700,000/s for 70 s, the slowest ack was 770 ms with the leader paused, 141 ms with a broker killed, and 214 ms with a second broker then paused. An earlier run of 0.3, on other machines, had 387, 391 and 2,277.
With `dispatch` it had 28 / 68 at 300,000/s, 33 / 102 at 450,000, 44 / 179 at 600,000, and a peak of 706,000. That is no better than 0.3's earlier 23 / 53, 29 / 92 and 696,000.

No run had a violation, or a lost or unknown message, among 210 M in all.

## The answer

Placement settles, and the peak is 94% of the links. But 85% within 60 ms is missed, and so is 60 ms at any rate, by all three builds. So on these machines something other than full links sets the tail.

What to look at next, in order:

1. One client's machine was 76 to 83% busy in nearly every step, where the median was about 50%. Use more clients, and report each one's p99.
2. The leader's machine was 50 to 68% busy while it sent under 10 MB/s. So its rounds and packets cost, and not its bytes. Brokers were 50 to 68% busy at a third of their links, of which Weft had under one core.
3. The paused leader also had all shards here.

## Beside Kafka

**The question,** written before the run. With fewer packets and trips, how much do eight brokers now carry within 60 ms, and how much does unsynced Kafka on the same machines?
On one machine the disk decides that comparison, and not the links.

They took turns twice at efd8b1fe, with `--clients 6-11 --brokers 12-19 --retention 3GiB` and otherwise as above. Kafka had three copies, and was not tuned.
These machines were slow and unsteady: the links measured 731,000 to 931,000 messages a second in four tries, so shares of them say little.

| Ack p50 / p99, ms | Weft | Kafka | Weft | Kafka |
| --- | --- | --- | --- | --- |
| 100,000 | | 11 / 59 | | 10 / 45 |
| 200,000 | | 17 / 428 | | 16 / 134 |
| 300,000 | | 33 / 764 | | 22 / 658 |
| 500,000 | 22 / 49 | 100 / 716 | 25 / 74 | 165 / 2,900 |
| 600,000 | 30 / 76 | | 23 / 52 | |
| 700,000 | 33 / 84 | Carried 607,000 | 39 / 123 | Carried 462,000 |
| 800,000 | 36 / 79 | | 56 / 222 | |
| 900,000 | 87 / 422 | | Carried 821,000 | |
| The peak | 898,000 | | 849,000 | |

Within 60 ms Weft had 500,000 and 600,000, or about two thirds of the links. Kafka had 100,000, and was far beyond the bound at 200,000. The aim of 85% is still missed.
