# Why did faults at the peak last longer on 48 real brokers?

## The problem

At 4 M messages a second, [48 brokers](forty-eight-brokers.md) replaced a paused leader in 180 ms, but the ack p99 stayed at 560 to 590 ms for three seconds.
A broker's return cost 803 ms. And each broker sent 5,500 data packets a second to other brokers.

All figures below are simulated, from one seed unless it says otherwise. The runs used a `Fleet` at 78% with pushes, publishers whose rates go as 1 / rank,
and for each machine a random delay that changed every 5 ms. That made round trips of 7 ms between brokers on average, or of 10 ms where packets were counted.

## A paused leader

We guessed that brokers stop storing. **They do not.** Sixteen took and copied batches at the full rate throughout, and no publisher asked about a batch.
The slowest ack took 228 ms, and the p99 was back at 64 ms after 0.3 s.

On the real machines, readers had dropped what was pushed during the stall, and fetched it again: about 2.8 GB, through links that were three quarters full.
With a reader's buffer cut to 8 MiB, ten simulated brokers showed that in small: twice the usual p99 for a further 0.3 s. Readers now keep a second of pushes.
So that is the likely cause, but **the three seconds were not reproduced**.

A lost zone with the leader is another matter. There storing does stop, for 200 to 300 ms. Two seeds of twelve brokers at 40%, with even rates, no added delay and two batches in flight, had 469 and 693 ms.
That [still misses 600 ms](placement.md#a-lost-zone).

## Neighbourhoods that stay

A publisher's brokers were found by their index among those that are up. So each death and each return shifted them, and publishers with their own connections dialled anew.

| Option | Why not |
| --- | --- |
| Rendezvous hashing alone | Each shard would hear from every broker |
| A ring of hashed ids | Shares are uneven |
| Keep the places, and skip a vacant one | A lost broker's load falls on the next three, and so does that of a whole row |
| **Keep the places, and fill a vacant one by rendezvous hashing** | |

Only the last was built. If one of 48 brokers leaves or joins, under 2.3% of 40,000 publishers' links move, and all shares stay within 10% of the mean, also when a row of 16 is lost.
Clients that started at different times may differ on the places, so a shard hears from a few more brokers. The preferred brokers of a light load still shift. Whether this cures the 803 ms is not known.

## Probes

A writer probed a replica without a pause once it had owed a sync for 10 ms. On full links most syncs take that long.
Ten brokers sent 3,800 probes a second for 12,600 appends, each with its answer. That is nearly a quarter of the frames between them.

| Option | Result |
| --- | --- |
| A replica that has answered within 100 ms is probed only after the silence of a usual sync | 1,200 probes |
| Of one and a half syncs, for every writer | The crowd of `PacketsTest` asked for credit for 0.07 to 0.26 of its batches in three seeds, where it had for 0.06 to 0.08. `FleetTest` had 61 ms in its first second |
| And probes of the local replica do not count as pings, which we took for the cause | 0.15 to 0.38 |
| Or credit closes only for a queue that lasts, as it [does now](one-loop-for-a-lane.md#what-it-broke). One late packet could close it | 0.16 to 0.25, so that was not the cause either. `FleetTest` had 50 ms, so it is worth a trial on real machines |
| **Of one and a half syncs, only for a writer that spreads** | 750 probes, and a p99 of 87 ms against 90. In `FleetTest`, 0.035 probes for an append, from 0.101 |

Why the crowd asked more was not found. A writer that spreads now notices a frozen replica later, by one and a half syncs less 10 ms.
The simulator gives packets no cost, so it shows no gain in time. Its slowest acks in `FleetTest` vary widely, and were worse in the last run:

| Slowest ack, ms | Paused broker | Lost owner | Paused leader | Killed broker | Lost zone |
| --- | --- | --- | --- | --- | --- |
| Before | 410 | 139 | 266 | 198 | 309 |
| Every writer probes less | 269 | 131 | 214 | 235 | 366 |
| Those that spread do | 405 | 305 | 494 | 418 | 374 |

With one batch in flight, a killed broker cost 162, 194 and 384 ms in those three.

A broker also tells busy connections their credit, 0.4 times for each batch. Leaving that out while the credit still covers what is unanswered saved a seventh of those in one second and none in another, and was not kept.

**This was taken back.** On 48 real brokers at 3.2 and 3.6 M/s, it cut data packets between brokers from 4,915 and 5,529 a second to 4,700 and 5,054. That is 2 to 4% of a broker's packets, and no gain in time showed.

## Two killed brokers

They cost 1.5 s at 74% of the links, and we suspected the new neighbourhoods. **It was most likely [one starved client](starved-client.md).** Its bare round trips took 50 to 80 ms for just those five seconds,
while the brokers' stayed at 5 to 6 ms and the cluster acknowledged its full rate. Whether the kill set it off is not known: it had two such spells with no fault.
Among 24 simulated brokers at 74%, two kills cost 64 and 72 ms.

## A lost zone that has the leader

Twelve brokers at 40%, with two batches in flight. A trace of the slowest batches, and of each link's use, showed two causes.

- **A batch was taken back by a broker that had dropped it.** The client had left that broker for its silence, and its next word was `RESEND`, since the segment had been closed. The batch then waited a second
  for the client's next question, and took 1,378 ms. `BrokerChoiceTest.aSilentBrokerDoesNotTakeBackWhatItHasDropped` took 2 s.
- **The slowest broker took twice as much during the stall as the quickest,** and needed 400 ms to copy it. Its pool had never had to close. Now a stall closes it to 25 ms of the lane's recent rate.

| Slowest ack for eight seeds, ms | |
| --- | --- |
| With the first fix | 621, 569, 467, 544, 628, 645, 697, 720 |
| And the pool closes to 80 ms | 455, 470, 464, 474, 552, 606, 596, 632 |
| **To 30 ms or less,** which here is the least pool | 445, 545, 447, 493, 555, **643**, 565, 513 |

One seed still misses 600 ms. The slowest deliveries took 467 to 701 ms, and three of eight miss it.
On five nodes of one machine, `bench/point --rates 0 --prime 5 --warmup 2 --seconds 4` gave 580, 743 and 509 thousand a second at 4b2600cb, and 534, 569 and 594 at d91e79a8, which closes the pool.
Those runs were too short to rule out a small cost.

## After a slow disk

`FleetTest`'s seven faults in a row passed only three seeds of eight. A broker that had avoided its own disk sent three copies of each batch over its link. Its quickest replica was then remote,
so it took a queue of 120 ms for a slow sync, and kept its pool open. With that mended, six seeds stay within 500 ms. The others had 542 ms for the killed broker and 789 for the lost owner, with the remaining links full.

A replica that was slow for a second is avoided for ten. Making that two helped the faults in between, but five seeds passed, and the killed broker cost up to 775 ms. It was not kept.
