# Forty-eight separate brokers

## First question

Written before the run. The simulator carries 78% of 48 uneven links within 47 ms. Eight real brokers peak at 94% of theirs, but have a p99 of 70 ms or more at every rate. On 48, release 0.3 kept only 46% within 100 ms, and starved publishers at 4 M/s.
One machine cannot show why: it has a third of the bandwidth, and its packets are nearly free.

1. Do credit and placement by capacity now carry 4 M/s on 48 brokers, with 40,000 connections and 300 groups, through faults?
2. Which stage grows from eight brokers to 48: the store, the ordering, or the clients?
3. How much of the tail is the network's own? Each machine now times bare round trips during the load.

Fewer brokers cannot answer the first two.

## The first runs, 3eaf2a6d

Eighty-two machines of four cores, JDK 25. The brokers' links were 174 to 504 MB/s and allowed 4.5 to 4.8 M messages a second. An idle round trip took 2 ms. Each row is one run.

```sh
bench/machines --roots 1-5 --sequencers 6-9 --clients 10-34 --brokers 35-82 --retention 4GiB --seconds 8 --warmup 2 \
  --publishers 40000 --own-connections --rates 1600000:30,2400000,3200000,4000000,0
```

| Load | Of the links | Ack p50 / p99, ms | Delivery p99 | A broker's bare round trip, p50 / p99 |
| --- | --- | --- | --- | --- |
| 1.6 M, cold | 35% | 31 / 130 | 132 | 2.9 / 16 |
| 2.4 M | 53% | 35 / 263 | 1,460 | 3.7 / 16 |
| 3.2 M | 70% | 46 / 111 | 113 | 6.5 / 26 |
| 4.0 M | 88% | 83 / 472 | 4,227 | 13 / 51 |
| The peak, 4.30 M | 95% | 720 / 1,824 | 1,910 | 27 / 99 |
| `dispatch`, 0.7 M, cold | 15% | 52 / 190 | 229 | 3.3 / 18 |
| 1.2 M | 25% | 63 / 177 | 206 | 5.1 / 26 |
| 1.8 M | 38% | 90 / 281 | 1,107 | 8.0 / 28 |
| 2.5 M | 52% | 143 / 290 | Only 1.43 M were delivered | 9.2 / 39 |

At 3.2 M for 90 s, the slowest ack and delivery were 246 and 320 ms with two brokers killed, 522 and 522 with one paused, and 453 and 766 with the leader paused. A shard's owner was killed while one client was already behind.
With no fault, two spells reached 1.3 and 1.6 s. No run had a violation, or a lost or unknown message, among 626 M.

So 4 M/s is carried, and nobody starves. The bottlenecks, in the order found:

1. **The worst tails belong to single clients whose machines lost their processors.** At 2.4 M, 23 clients had a p99 of 68 to 84 ms. The other two had 255 and 1,199, and over 40% of their time was stolen.
2. **Packets.** Weft had 0.8 of a broker's cores, and the network two. A broker sent and received 30,000 packets a second at 3.2 M, where its bytes need 7,000.
3. **Trips in series.** The mean waits were 17 ms to store and 13 to order, and about 16 lay outside the broker. With single messages, ordering took 27.
4. **A reader that fell behind stayed behind,** by 2.7 s for the last 9 s of the run with faults.
5. **Two quick brokers filled their 8 GiB disks** with 4 GiB of retention, which was 14 s of the log. The first guess, that trims came once in 10 s, was wrong: only their log line does.
6. **A scrape of all 57 nodes made each ask for the lag of 300 groups,** and some took over 3 s. The benchmark's own scrapes did that at the start of each step. Above 12 nodes only voters now ask.

## Second question

Written before the run. These machines use BBR, which holds each connection to four packets in flight for 200 ms in every 10 s. A batch crosses about eight connections, so one in six may meet that.
Is that why the p99 is 70 ms even at low rates? Loopback has no round trip to speak of, so it cannot tell. Eight brokers showed the same floor, so they are enough: run BBR and CUBIC in turn.

**The guess was wrong.** Runs differ more than the two do. With `--roots 1-5 --sequencers 1-6 --clients 7-12 --brokers 13-20 --groups 60 --seconds 12`, on links that allowed 1.1 to 1.2 M:

| Ack p50 / p99, ms | BBR | CUBIC | BBR | CUBIC |
| --- | --- | --- | --- | --- |
| 600,000 | 27 / 55 | 23 / 50 | 30 / 67 | 28 / 71 |
| 850,000 | 88 / 300 | 47 / 136 | 46 / 99 | 63 / 670 |

## Third question

Written before the run. By the simulator's counts, df251d3b spares most batches their call for credit, sends far fewer packets to readers, shards and voters, and fetches stored slices faster.
The simulator gives packets no cost. Does that bring the real tail within 100 ms, and between which roles do the remaining packets go?

On other machines, whose links allowed 5.7 to 6.2 M, with 3 GiB of retention:

| Ack p50 / p99, ms | Clients on any machines | Their median p99 | Clients on the steadiest machines | `dispatch`, on any |
| --- | --- | --- | --- | --- |
| 1.2 M | | | | 49 / 108 |
| 1.8 M | | | | 61 / 165 |
| 2.5 M | | | | 110 / 1,124, and 2.27 M delivered |
| 2.8 M | 36 / 4,874 | 82 | | |
| 3.2 M | 40 / 5,112 | 105 | 45 / 271, as a starved leader handed over | |
| 3.6 M | 44 / 6,660 | 100 | 41 / 86 | |
| 4.0 M | 53 / 3,848 | 140 | 66 / 208, for 90 s with faults | |

In the first column one or two clients lost 30 to 40% of their processors, and a bare round trip from them took 52 to 84 ms in the median. No server can mend that.
So the load was moved to the 25 machines that had lost least, **which left the worst ones to the brokers.** Later runs do the same.

At 4 M the slowest ack was 360 ms with two brokers killed, 416 with one paused, 305 with a shard's owner killed and 709 with the leader paused. It was 803 when the paused broker came back.
Pacing had cut the sequencers' packets, but raised the wait for ordering from 13 to 16 ms, and from 27 to 36 for single messages. No run had a violation, or a lost or unknown message, among 765 M.

## Fourth question

Written before the run. Pacing is now shorter, readers keep their pushes through a stall, and a broker that dies or returns moves only its own share of connections. The simulator showed neither long stall.
Are they gone, and does 4 M/s hold for ten minutes, with a slow disk among the faults? Do eight sequencers carry 2.5 M single messages?

These machines were slower. The first run is of 0c320d71, and the second of e35e5c7b. Cells are the ack p50 / p99 and the delivery p99, in ms.

| Messages/s | First run, on links that allow 4.1 M | Second run, 4.3 M |
| --- | --- | --- |
| 2,800,000 | 35 / 75, 82 | |
| 3,200,000 | 43 / 86, 90 | 38 / 136, 1,177 |
| 3,600,000 | 52 / 120, 156 | 48 / 284, 1,536 |
| 4,000,000 | 64 / 280, 2,589 | |

Both runs went on for ten minutes with failures. One broker's disk was also held to 30 MiB/s for half a minute.

| | 4,000,000/s | 3,200,000/s |
| --- | --- | --- |
| Ack p50 / p99, and delivery p99, ms | 58 / 209, 3,154 | 38 / 613, 8,188 |
| Slowest ack, ms: two brokers killed | 3,768 | 1,475 |
| A broker paused for 5 s, and its return | 614 | Hidden by one starved client |
| A shard's owner killed | 1,188 | The same |
| The leader paused | 500 | 498 |
| The slow disk | 668 | 655 |
| With no failure, in single clients | 14,352 | 96,993 |
| Acknowledged in the whole run, with no violation and no unknown outcome | 2,625 M | 2,062 M |
| Timed out, and reported to the publisher as lost | None | 123,776 |
| Trimmed before their group had read them | 2.6 M, from a log of about 11 s | 5.8 M |

**Single messages.** Eight sequencers carried and delivered 2.5 M/s, at a p99 of 189 ms. The wait for ordering at 1.8 M fell from 36 to 26 ms. No rate was within 100 ms.

**The first run of ten minutes** was set to 4 M/s before the links were measured, and that was 98% of them. It was carried, but with no room for a failure. Two lost brokers cost 3.8 s, and eight seconds to drain.
The leader's pause cost 500 ms and was over within the second, so its three seconds are gone. A broker's return cost 614 ms.

- Three clients had a p99 of 0.4 to 3.1 s, against a median of 139 ms. Bare round trips from them had a p99 of 76 to 122 ms. One's readers fell behind a log of 11 s, and were told of 2.6 M trimmed messages.
  The benchmark called that 563 M undelivered, since it counts the positions that each reader passed.
- One sequencer was declared dead while it ran, and joined again.
- One scrub reported a damaged copy, though no reader met one. That was most likely [a false alarm](store-on-real-disks.md), whose cause is fixed.

**The second run** was at 3.2 M/s, or 74% of the links, and did worse. Twenty-four clients had a p99 of 172 to 337 ms, and one had 79 s. For three minutes a bare round trip from that machine took 68 to 92 ms in the median, against 2 to 3 before and after.
It lost 18% of its processors over the whole run. 123,776 messages timed out. It is not known how much of that was the host, and how much the client's own resends and fetches. That is the next thing to trace, on one machine.

Two killed brokers cost 1.5 s, where df251d3b had 0.4 on faster links. Both runs with the new neighbourhoods were slow there, so those are a suspect.

## Fifth question

Written before the run. A starved client was found to keep itself behind [in four ways](stalls-at-the-peak.md), on a link with a modelled cost for each packet. Was that what happened on real machines?
If so, ten minutes at 78% of the links should now leave no client behind, and two killed brokers should cost under 500 ms.

Both runs are of e5ed55d5. [The tables](scale-of-0.4.md#what-do-48-brokers-carry) are of the second, with the clients on the steadiest machines.

| First run, with clients on any machines, and links that allow 4.5 M | Carried | Ack p50 / p99, ms | The median client's p99 | The worst's |
| --- | --- | --- | --- | --- |
| 3.2 M | 3.14 M | 44 / 8,159 | 112 | 13,861 |
| 3.6 M | 3.61 M | 46 / 1,441 | 106 | 8,413 |
| 4.0 M | 3.82 M | 159 / 4,960 | 3,541 | 5,841 |

**In part.** A machine that stays starved still sets the p99. But in the second run starved clients came back: the worst wait fell from 97 s to 7, no message timed out, and no reader lost any.
Those were other machines, and their spells were shorter, which may be the fix or luck. Our guess about the neighbourhoods was wrong: the earlier 1.5 s had been one client's spell.

At 4 M nearly all clients fell behind, where earlier builds had carried it on thinner links. It is one step of 10 s, and was not traced. Credit now closes further in a stall, which is a suspect.
The ten minutes ran at 74%, since the rate was chosen before the links were measured.
