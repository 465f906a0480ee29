# How are brokers with uneven links used to the full?

## The problem

The links of 48 rented brokers ranged from 129 to 502 MB/s, and release 0.3 held 100 ms only up to 46% of them. Eight held 60 ms up to 64%.
A writer copied to its two successors, so a quick broker ran at its slowest neighbour's pace.

`FleetTest` simulates such links, with a reader for every byte. It shows the same: eight brokers had a p99 of 70 to 103 ms at 64%, and carried 73% at most.
48 had 107 to 145 ms at 60%, with the slow brokers' links full and the quick ones' half idle.
All figures here are simulated, and from one seed. A range is the ack p99 of successive seconds, in ms. The old code's figures and the first three rows
below had the simulator's full jitter and no ramp. Later ones have a third of that jitter, with which a light load takes 15 / 27 ms, where real machines took 14 / 29.

## Options

Eight brokers at 85%:

| Design | p99 |
| --- | --- |
| The ring | Falls behind |
| The ring, sorted by the true capacities, so that neighbours are alike. No estimate could do better | 259, rising to 1,060 |
| Each chunk to one of six copy sets, by its present delay | 271, rising to 663 |
| The same, with less jitter | 140 to 262 |
| And writers learn a weight for each replica | 82 to 130 |
| And publishers learn one for each broker | 39 to 50 |
| Weights ignore delays under 1.5 times the least, plus 2 ms | 60 to 66 |
| They ignore only those 2 ms, with six sets, and with nine | 47 to 77, and 40 to 47 |
| **With the changes for overload and faults below** | 49 to 57 in one run. `FleetTest` had 62 in its first second, and has 54 to 58 since later changes elsewhere |

We had planned that brokers measure their capacity, and that each new segment draws its replicas by it. Neither was built. A quick broker's stream alone is
more than the slowest link, so it must be divided more finely than by segments. And a link's capacity shows only once it is full, which its users see first.
Their weights need no new message, and take in whatever else uses the link or the disk.

Single late answers at first moved the weights, and `BrokerChoiceTest` then saw resends. An answer now counts for four times the last ones at most.
Publishers used to follow their mean delay to the fourth power. Beside the weights that did harm (112 to 160 against 77 to 137, on links half as fast), and is gone.

## Overload

Spreading made it worse at first. Twelve brokers of `OverloadTest` at 150%, as a share of their peak, which spreading raises from 41.8 to 46.6 MB/s:

| Step | Carried |
| --- | --- |
| Spreading | 0.79 |
| A lane takes no long ping for distance. Copies now go around a flooded broker, so nothing else held it back | 0.84 to 0.87 |
| A longer target for the lane's queue, which we had guessed would do it. Not kept | 0.86 |
| Chunks go without waiting for the last sync | 0.93 |
| And are reported out of order | 0.95 |

Three brokers gained 5% of peak and lost up to two thirds in a burst, so small clusters do not spread. That was measured before the last two steps.
A burst of 1,500 publishers on eight brokers runs at a third of the peak, with or without spreading. It was not traced.

## Faults

Eight brokers at 75%, which is 86% without the victim. Publishers keep two batches in flight. The slowest ack in ms:

| Step | Paused broker | Syncs of 100 ms |
| --- | --- | --- |
| A spreading writer bears a slow replica as a saturated one does | 608 | 1,756, and rising |
| It has the usual tolerance, and only a higher bar | 476 | 829, and rising |
| **Reports out of order** | 211 | 193 |

With no regard for saturation, overload fell to 0.88. With its higher tolerance, the slow disk cost 602 ms. So a saturated writer that spreads only hedges less.
With no fault, order had made no difference, so we had kept it. But a broker now serves up to 18 writers, and each of them waited for it.

48 brokers at 78% had 46 to 47 ms, and at most 348 ms with a paused leader. That was before the last two small changes.
The one run of `bench/uneven` had 2.8 s at 77%. It was of an early version, on a busy machine, at `--scale 16`.

## A lost zone

It cost up to 1.2 s (twelve brokers in three zones, at 40%). The root had a leader after 200 ms, but acknowledgements stayed at half of the load until the last two
nodes were declared dead, after 700 to 800 ms. Real machines had shown the same two rounds. Avoiding a silent replica at once in a rack with other losses changed nothing.

A verdict takes two witnesses. Hashing scatters a small rack over the watchers' ring, but a third of all nodes often stand in a row, and so were each other's witnesses.
Now the nearest two in other racks watch each node too. The old watchers all stay, so a mixed cluster loses none, and one without racks is unchanged.
A ring that alternates racks was not built, since each join would change everybody's neighbours. Nor does the leader watch a whole rack: its word alone takes four timeouts.

The slowest ack in ms, in a `Fleet` with two batches in flight. Seeds 1 and 4 lose the leader too.

| Seed | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 1,056 | 741 | 859 | 1,044 | 515 |
| **Watchers in other racks** | 672 | 467 | 635 | 905 | 650 |
| And [a spare segment without each rack](alternatives/spare-without-each-rack.patch). Not kept | 520 | 497 | 887 | | |

The spares' third run declared a live broker dead. They could also put copies in fewer racks with no fault.

That still missed 600 ms. The last verdict came within 350 ms in the four runs that we read. The remaining links then carry about 0.55 where 0.40 is offered,
so the backlog takes up to a second, and the slowest acks come while it drains, at about twice the median or more. Real machines have not run this.

The backlog arose because writers kept sending to the dead rack until the verdicts: 5 to 24% was carried for 300 ms, of 40%. Now a writer that finds two of a rack's machines silent leaves the rack by itself.
The slowest ack in ms, for each seed. The zone is now always the same one, so the seeds are not those above.

| Step | The leader is elsewhere | It is in the zone |
| --- | --- | --- |
| Before | 625, 528, 605, 661, 519 | 1,447 |
| Writers leave a silent rack | 381, 360, 469, 382, 316 | 1,263 |
| And nine distinct copy sets (below). Other seeds, but for the first | 291, 450, 488, 342 | 2,196, 707, 859, 1,985 |
| And no hedge beyond the budget while other replicas are heard. Not kept | 292, 450, 488, 342 | 1,940, 1,313, 823, 1,621 |
| A window for first sends in its place | 303, 463, 492, 351 | 1,232, 676, 868, 871 |
| **And for hedges** | 290, 486, 477, 333 | 1,027, 625, 756, 803 |

Without a leader no segment can be registered, so each lane fills its ring. The slowest broker then put all of that into its link at once, took its own queue for silent replicas, hedged it all, and was declared dead.
At 2b6a4ffd, nine seeds gave 315 to 440 ms without the leader, and 561, 772 and 890 with it. The slowest deliveries took 426 to 687, and 856 to 926. The former had been 358 to 515, which was not traced.
**With the leader in the zone, 600 ms is still missed.** Nothing is stored for 200 ms, and the slowest acks come while the backlog drains. Serving the oldest first is the thing to try.

## Few brokers had few copy sets

With one batch in flight at 75%, seven brokers did not catch up after the eighth was killed. The middle links were full, and the quickest at 60 to 80%.
Nine permutations of so few brokers repeat sets. Writers now look through up to 27 for nine different ones. The slowest ack in 3 s, in ms, for two seeds:

| Fault | Before | With all the steps above |
| --- | --- | --- |
| A killed broker | 1,142 and rising, 376 | 225, 421 |
| A paused one | 640, 307 | 226, 371 |
| Syncs of 100 ms | 288, 246 | 210, 213 |
| 2% loss | 240, 273 | 221, 253 |
| A cut from half of the others | 416, 146 | **589**, 124 |
| A fifth of a processor | 894, 990 | 309, **648** |

## A broker that returns

On 48 real brokers at 4 M messages a second, the slowest ack of a broker's pause was 416 ms, and that of its return 803. Everybody gave it its full share at once, and it avoided five sound replicas for its own pause.
It now starts from the least weight, and pardons its replicas. A simulated broker that returns with an eighth of its link for a second cost 159 and 177 ms before the first change, and 101 and 129 after.
The simulator does not show the real stall, so **that this cures it is a guess**. Each change of the brokers also shifts publishers' neighbourhoods, which may add to it.

## When processors are short

One real run of `bench/uneven --scale 16` collapsed at 30% of the links, with 159,404 unknown outcomes, at a load average of 273. We suspected spreading. **The ring collapses too.**
These runs held its 16 JVMs to a few cores with `taskset`. Other work shared those cores, so they are rough. Cells are messages a second, one for each run.

| Build | Three cores, 15,405 offered to cold JVMs | Unknown in that run | Six cores, 32,865 offered after 18 s of less | Syncs in a whole run of those |
| --- | --- | --- | --- | --- |
| The ring | 542 | 233,260 | 32,887, 32,084 | 28,150, 30,525 |
| Spreading | 12 | 302,008 | 14,360, 31,111, 30,187 | 61,612, 58,716 |
| The same commit, never spreading | | | 26,209, 30,301 | 27,124 |
| Spreading, but small chunks wait while nine are under way. Not kept | | | 28,927, 27,592 | |

No run had a loss or a violation. On three cores the root elected 22 and 20 leaders. In the run with 14,360 the lead changed four times and one takeover took 3.2 s.
So the likely cause is a starved root that keeps moving the lead and the shards. [That was it](bugs/cluster/leaders-churn-when-starved.md#when-only-the-leader-is-starved).

Spreading does double the syncs, and a wait for a processor looks like a queue on a link and turns it on. On six cores at 30% the median ack was 276 to 414 ms with it, and 122 to 292 without.

## What it costs

- Under pressure there are up to nine times as many copy sets, so f+1 lost disks are more likely to lose some data, though less of it.
- A lane then has up to nine open segments, which every node's view holds, and which `retention.bytes` does not count. At their usual size they could take 56% of it,
  where a fifth is promised, and `FleetTest` saw 30%. So where the retention sets their size they are a third as large, and the view changes three times as often.
- Quick brokers store more. Free space plays no part, so a new disk does not fill first.
- Each process learns its own weights. One that sends a batch a second learns slowly.

## An independent test

Real nodes in three racks, with shards always spread, on a machine whose load average was 60 to 250. *Forced* is a build whose writers spread for two seconds of every three where they can,
and whose shards store slices in bulk from 60 kB/s. The real limit of 8 MB/s was never reached.

| Commit | Run | Acknowledged | Result |
| --- | --- | --- | --- |
| 2771f5c1 | The audit, five brokers, f = 1, heaps of 256 MiB: a rolling upgrade from 0.3 under large batches, and then faults | 888,000 | Passed |
| 2771f5c1, forced | The audit, six brokers, JDK 25, 600 publishers of single messages | 799,000 | Passed |
| 2771f5c1, forced | The audit, three brokers: resharding, a loss beyond f with its recovery, and a restore | 94,000 | Passed |
| 1d2c828e, forced | The audit, five brokers, heaps of 128 MiB, large batches, resharding and a shard's move | 325,000 | Passed |
| 2771f5c1 | `bench/uneven --scale 16` at 45%. A broker is killed, one paused, the shards' owner killed and the leader paused | 693,000 | No violation. **The slowest ack took 7.4 s** |
| 2771f5c1 | Much the same, in memory, with three voters paused too | 817,000 | No violation. 3.2 s |
| 1d2c828e | As the first | 924,000 | No violation. 1.3 s |

In the slow run, a stall of 1.4 s was followed by nine seconds at 14,000 to 23,000 messages a second, of 23,000 offered. It was not traced, and may have been the shared disk.
After such a stall at 55%, four simulated fleets caught up within four seconds, with and without skew.

Simulated, with three racks:

- Twelve brokers kept every byte in three racks through a paused leader and a slow disk.
- Seven brokers at 55% carried only 30% while one had syncs of 40 ms, and acks took up to 4 s. Two of their racks have two brokers, and writers give up no rack for slowness.
- A lost zone that held the leader had acks of 1.2 and 1.6 s, in two seeds. New chunks still go to the dead rack, and hold their credit until they are overdue.
  Sending them to fewer racks at once if a replica is silent raised what was carried meanwhile from about 20% to 28%, of 40%. The slowest ack was no quicker, so it was not kept.
