# Does Kestrel's load hold with real reading?

Every earlier large run read each byte once. These read it four or six times, on separate machines.

## First question

Written before the run. On one machine all nodes share one memory bus and have no link to fill, so it cannot say whether reading spreads over the links.

1. Six groups read everything from eight brokers. Release 0.5 had one broker send 475 MB/s and the median 7. Is it even now, and does delivery stay within 50 ms of the ack at 70% of the links?
2. At a sixth of Kestrel's size, with each byte read four times by groups that share keys: what fills first, with relays and without? Where does a request's time go?

That takes eight brokers, five voters, 12 relays and 24 clients.

Machines have four cores, and their traffic goes through tunnels on those cores. An idle round trip took 2 to 4 ms. **Three of the eight brokers lost 35 to 60% of their processors to other tenants.** Each row is one run, with JDK 25.

| Six groups of everything | Of the brokers' links | 0.5: ack p99, delivery p99 | MB/s out, median and most | 4715e3bc | MB/s out |
| --- | --- | --- | --- | --- | --- |
| 80,000/s | 28% | 60, 98 | 1, 496 | 55, 62 | 68, 220 |
| 130,000 | 46% | 68, 145 | 12, 482 | 59, 84 | 97, 293 |
| 170,000 | 62% | 109, 752 | 133, 316 | 58, 76 | 134, 444 |
| 200,000, on a later try with thinner links | 82% | | | 88, 571 | 189, 443 |
| 240,000 | 99% | | | 78, 206 | |

So it holds up to 62%. The busiest broker had the best link, and sent 1.7 times its share of the links.

The sixth of Kestrel did badly. The links allowed 608,000/s, and with relays it carried 287,000.

```sh
bench/machines --roots 1-5 --sequencers 1-5 --brokers 6-13 --relays 14-25 --clients 26-49 --groups 48 --fan-out 4 --members 2 \
  --publishers 6667 --own-connections --retention 3GiB --rates 250000:25,450000
```

| Seen at 250,000/s | Cause | Change |
| --- | --- | --- |
| Relays took in 2.1 bytes for each one published, which filled the brokers' links | Readers that found no room moved one by one, so several heads gathered the same keys | Readers with equal filters move together |
| The same, still 1.5 in the simulator after that change | A head joined stripes if that took in up to half as much again. One that had all of a topic and a quarter of another took both whole | A join must take in no more than its parts, unless there are over 16 |
| Two relays were idle, and one sent 206 MB/s | A server was full only at a fixed 256 MB/s, or a third over the mean | A relay takes new crowds up to a tenth over its share, from 64 MB/s on |
| The weakest relay's readers stayed 5 s behind | Nothing told the advice. Readers that left by themselves went to the next in rank, whatever its load | Readers report their delay, and a late server counts as smaller |
| The first second carried 22,000, and the backlog took 10 s | Cold code on starved processors | Later runs warm up at a lower rate |

## Second question

Written before the run. The simulator has no cost for packets, and no machines whose strength changes.

1. With those changes, does the sixth of Kestrel reach 80% of its links, and bear the failures?
2. On nine brokers in three zones with TLS: what do a lost zone and a rolling upgrade from 0.5 cost, how many bytes cross zones, and what is carried of 1.5 times the links?

Both used c8b1dc8b, or a commit next to it. These brokers lost less of their processors, so the first question's figures are not comparable.

| The sixth, on links that allow 747,000/s | Carried | Ack p50 / p99, ms | Delivery p99 | Relays' bytes in for each one published | Relays' MB/s out, median and most |
| --- | --- | --- | --- | --- | --- |
| 250,000/s | All | 34 / 87 | 90 | 1.0 | 93, 104 |
| 400,000 | All | 47 / 107 | 122 | 0.9 | 149, 184 |
| 500,000 | 431,000 | 321 / 14,770 | 14,664 | 0.7 | 160, 197 |

Each byte is now gathered once, and the one starved relay was left with a third of the others' load. The figure falls below 1 because it leaves out connections that closed. The brokers set the limit, at 58% of their links.

| Three zones with TLS, on links that allow 760,000/s | Carried | Ack p50 / p99, ms | Bytes across zones |
| --- | --- | --- | --- |
| 300,000/s | All | 40 / 110 | 2.07 |
| 450,000 | All | 49 / 277 | 2.16 |
| 600,000 | All | 59 / 212 | 2.17 |
| 1,200,000 | 672,000, or 88% | 5,259 / 28,475 | 2.84 |
| 400,000, and one zone's servers are paused for good | 351,000 | 327 / 24,674 | 2.42 |
| 400,000, with a rolling upgrade from 0.5, a node each 8 s | All | 73 / 17,138 | |

No run had a violation. **The last two failed,** and say little about stalls, because the load did not fit. Every zone stores a copy of everything, so the weakest zone bounds the cluster, and not the sum of the links.
That zone's brokers had 107, 186 and 223 MB/s, against 410 that it had to take in, and some clients were 3 s behind before the fault. In the upgrade, restarting that zone's best broker cost 25 s, and its disk of 8 GiB later filled, with 3 GiB of retention.
The five voters' restarts cost 317 to 553 ms. In the overload, 6,400 messages timed out and 1.4 M had no outcome yet when the run ended after a wait of 10 s. Clients of one zone had a p99 as low as 0.6 s, and others 28 s.
We first took that for unknown outcomes and unfair shares. Both were wrong. Those messages were waiting in their clients, within their timeout of 30 s. And each client got 76,000/s if it asked for more, in all three zones: the quick ones had been offered less.

## Third question

Written before the run. Beyond its knee, a broker sent clients 4.3 packets with data for each batch, against 1.8 below it, and carried only 58% of the links. Packets cost nothing in the simulator and little on loopback.
Is the asking for credit what lowers the peak? Eight brokers, with and without connections of the publishers' own, and with two ways to ask less.

**No gain could be shown.** Each row is one run at 550,000/s, in this order, on links that allow 620,000. [The patch](alternatives/ask-less-for-credit.patch) has both changes.

| Connections | Carried | Data packets to clients, for each batch | Stolen from the median broker |
| --- | --- | --- | --- |
| Shared | 494,000 | 2.7 | 17% |
| Their own | 387,000 | 6.2 | 23% |
| Their own. Quiet ones keep credit for one batch | 466,000 | 4.6 | 7% |
| Their own. A second broker is asked later | 316,000 | 6.4 | 35% |
| Their own, with both | 329,000 | 5.6 | 38% |
| Their own, again | 461,000 | 5.3 | 19% |

What is carried follows what is stolen, and not the variant. Own connections do double the packets in an overload, and neither change takes much of that away.

## Fourth question

Written before the run. What does Kestrel's full size carry with each byte read four times, and where does a request's time go there? The sixth cannot show what 64 heads that each connect to 48 brokers cost, or 1,200 members at one adviser.
That takes 48 brokers, 64 relays, 75 clients, five voters and four sequencers. It is kept to two minutes of load, since checking all histories together takes a second for 4 M deliveries.

[The table](where-the-time-goes.md) has the answer. The check took 280 s for 945 M deliveries, and the histories were 4.9 GB. Ten minutes at 4 M/s need a record for each batch, and not for each run of a member's messages.

## Fifth question

Written before the run. Over the whole run at full size, heads gathered 1.64 bytes for each one published. Is that the settling at the start of each step, or do crowds keep moving? The sixth is enough, with one long step.

**They kept moving.** A crowd went back up its rank whenever the noise in the rates left room there, and each move had two heads gather it for up to 6 s.
Now a crowd stays where it fits, unless the load is light, and leaves only at 1.4 times the server's share. A stripe narrows after 1 s, and not 3. The three were changed together.

| 330,000/s for 45 s, in turn | Before | After | Before | After |
| --- | --- | --- | --- | --- |
| Heads gather, for each byte published | 1.42 | 1.10 | 1.33 | 1.13 |
| Replicas serve by fetch, and not by push | 0.32 | 0.06 | 0.15 | 0.10 |
| Ack p99, and delivery p99, ms | 111, 237 | 104, 128 | 88, 199 | 158, 278 |
| Heads gather in a new step of 15 s | 1.48 | 1.27 | 1.46 | 1.55 |

The last run was on starved brokers, and its short step fell seconds behind. So the bytes are shown, and a gain in the tail is not.

## Sixth question

Written before the run. At a load that the weakest zone can bear, what do a lost zone and a rolling upgrade stall? One busy machine gave 0.6 to 1.3 s for such failovers, and cannot tell its own share of that. The same nine brokers' layout as before.

One run each at 163d31099, with 250,000/s. That is 29% of all links, and about half of the weakest zone's. No run had a violation, or a lost or unknown message.

| Event | Slowest ack, ms | Slowest delivery | Target |
| --- | --- | --- | --- |
| A zone without the leader is paused for good | 177 | 971 | 600: missed by readers |
| The leader's zone | 1,130 | 1,114 | Missed |
| An upgrade from 0.5: the nine brokers | 297 | 399 | 250: missed |
| Four voters, and then the leader | 153, and 465 | 158, and 505 | Missed at the leader |

Before the faults, 2.08 bytes crossed zones for each one published, where 0.5 had 2.58. Nothing crossed to readers.
Readers' second in the first row fits [what the simulator showed](failover-phases.md): a reader tries two index servers of the lost zone in a row. Neither long stall was traced here.

## Seventh question

Written before the run. Do 1,000 machines form within 60 s, does each broker carry 80% of what it does among 48, and does a lost rack or leader cost under 1 s?
1,000 processes on one machine starve each other, and the simulator has no sockets or compilers. Brokers get one core each, which is the least that can be had. The 48 go first, on a cluster of their own, which also tries the scripts.

[The answer](five-hundred-machines.md) is apart, with that to the ninth question.

## Eighth question

Written before the run. Does Kestrel's full size hold its bounds in every minute of ten, with failures and a slow disk, now that crowds stay at their heads? The fourth question's run had two minutes and no slow disk.
Each client now joins its members' pieces of a batch with `weft check --condense` before it hands its history in, so that ten minutes can be checked together.

**It does not.** [The table](where-the-time-goes.md#ten-minutes-at-full-size) has the run. Its 3,720 M deliveries were checked in about three minutes.

## Ninth question

Written before the run. On 500 machines the lead changed twice a second for two minutes after a rack was lost. Is the planning of repairs what holds up the leader's thread, and does bounding it end that?
The simulator takes a minute for each second of such a cluster, and counts no processor time. It needs 450 brokers, but not a machine for each, so eight share one. The leader is profiled before and after.

## Tenth question

Written before the run. Now that clients heed the silences that they have met, what does a lost zone stall? Does an overload leave unknown outcomes if the run waits for them? The same nine brokers as before.

At f88c66faa, on links that allowed 0.9 to 1.0 M/s, with 300,000/s. One zone's servers were paused for good, and its clients went on. One client lost 28 to 53% of its processors, and is left out here. Its slowest ack took 2.8 s.

| The lost zone | Slowest ack in each client of other zones, ms | Of that zone | Slowest delivery |
| --- | --- | --- | --- |
| Two voters, without the leader | 284 to 405 | 679 | 684 |
| One voter | 325 to 419 | 647 to 733 | 770 |
| Two voters, with the leader | 856 to 1,179 | 917 to 1,253 | 1,247 |

Readers now wait no longer than publishers. The third zone's run also had a stall of 1.1 s later on. So the target of 600 ms holds only for other zones' clients, and only if the leader survives.
Offered 1.3 times the links for 20 s, the brokers carried 77% of them, where the earlier run had 88%. Every message was acknowledged in the end, the slowest after nearly 30 s. No run had a violation.
