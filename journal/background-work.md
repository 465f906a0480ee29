# How fast may repair, the scrub and replays go?

## 121. Repair beside appends, on a disk with slow syncs

Repair halved its step whenever one took over 20 ms. A step ends in a sync, so where a sync alone takes that long the step
stayed at 64 KiB, and a shorter one relieved nobody. With syncs of 30 ms and a light load, a simulated broker repaired
0.8 MB/s, which is two weeks for a terabyte.

| A step shrinks when it takes longer than | Repaired, MB/s (`KeepingTest`, simulated) |
| --- | --- |
| 20 ms | 0.8 |
| The shortest step and 20 ms | 1.1: the syncs' own spread still halves it |
| Twice the shortest step and 20 ms | 2.5 |

The rests are unchanged, so repair still takes about a quarter of the time. It stays far below `repair.rate` on such a disk.
Several steps in flight would raise it, and were not tried.

## 211. One budget for work that can wait, and copies that go far

All figures are simulated.

### Placement

With 968 brokers the epoch archive lay on three of them, repair went to a dead broker's neighbours, and so did its writers' copies
([104](flow-control.md#104-a-few-full-brokers-among-many)). Now a stand-in comes from a far place that the writer's id picks, each system segment starts at a random place, and
a group's repairs go to eight places. Any place at all would spread better, but each new set of holders is a group that the planner walks
five times a second.

**By itself this was no gain in a small cluster.** With it and a first budget, but the old rules for leaving a replica, `UnevenBrokersTest` had a p99 of 363 ms during
repair, against a bound of 250: a far broker is as likely to be a slow one. It pays only with writers that leave a slower machine ([210](slow-replicas.md#210-hedged-writes)).

### The budget

Repair rested three times as long as each step took ([121](background-work.md#121-repair-beside-appends-on-a-disk-with-slow-syncs)), the scrub had a fixed rate, and readers had no limit. None of them looked at
what publishers felt. Now all three follow the delay of appends and commits.

`BackgroundWorkTest` has three brokers with links of 125 MB/s, syncs of 1 ms and 2.7 MB/s of publishing. The usual ack p99 is 15 to 29 ms. The paced
figures are from `-Dweft.seeds=30`, as times the usual.

| | Readers not paced, one seed | Paced, median | Paced, worst | Done in, s |
| --- | --- | --- | --- | --- |
| A reader 20 s behind | 3.4 | 1.06 | 1.32 | 3 to 17 |
| Ten replays | 13.5 | 1.18 | **1.86**, and 1.38 on the other 29 | 4 to 40 |
| The repair of a broker | | 0.98 | 1.31 | 2 to 18 |

At ed9d168, a few small changes later, **ten replays miss the bound of 1.5 on 3 seeds of 30**, at 1.9, 2.1 and 6.4. We did not find out why. The replays are of old bytes, but a simulated disk has no queue, so only the links are tested.

The price is time. Unpaced, the readers were done in 0.3 s.

| What we tried | What happened |
| --- | --- |
| One account for all work | One step of the scrub, 1 MiB, held repair up for 2 s at the floor |
| Shares of one rate, by weight | The scrub's harmless 16 MiB/s let repair start far above what a link could bear. So each kind has its own rate, under one signal |
| A floor of 1 MiB/s | On links of 8 to 16 MB/s near capacity, the p99 in repair was 418 ms |
| The same small floor for readers | A reader 20 s behind gained nothing in a minute. Its floor is now above what it would take at the tail |
| A floor for every session, so that readers cannot starve repair | Thirty sessions began with a range each, and the p99 was 2 s on links of 25 MB/s. Only short ranges have it now |
| "Behind" means a segment that the replica knows to be closed | Ten readers then took the last seconds of the log at full speed. It is now the time since the last write |
| Only appends as the signal | A broker that was taking no appends had no limit, and ten replays gave 98 ms on one seed. The commits of its shards now count |
| Growth of an eighth in 50 ms, and a target of three deviations | Ten replays gave 26 to 43 ms. The mean of an interval is a late sign of its tail |
| A rate of up to 16 times what is used, and now 3 | Ten replays missed on 3 seeds of 30, and then on 1. That may be chance |

**Not solved.** A range goes out as one frame of up to 2 MiB. On a link of 25 MB/s with one queue, 512 KiB hold an append up for 20 ms whatever the
rate. With syncs of 0.3 ms there, an early version raised the p99 from 5 to 31 ms. Real sockets share a link more finely, but that was not measured.

## 255. Readers that catch up just after the load stops

`FeedTest.aReaderThatIsBehindPullsMoreStripesAtOnceIfItsFilterLeavesRoom` failed at 77c8dbb: a filtered replay took 971 ms, and 464 ms if it began
1.5 s later. The budget held readers to its slow growth for a whole second after the last append, with nothing left to protect. That second is
needed only for rare appends, whose signal reports twice a second. A busy signal reports every 50 ms, so its silence means something much sooner.

Now there is a *lull* once every signal has been silent for twice as long as its last report took. Times of that replay, simulated, for seeds 9, 1, 2 and 3:

| In a lull, the rate of readers | ms |
| --- | --- |
| Grows by a sixteenth, as before | 971, 1,055, 953, 961 |
| Doubles, up to three times what is used | 874, 866, 705, 743 |
| Doubles (chosen) | 464, 506, 476, 466 |
| For comparison: after 1.5 s of quiet | 464, 575, 444, 440 |

Repair and the scrub do not speed up, since a lull may be a failover. When appends return, their first report cuts the readers' rate back to
three times its use at most. A busy load that turns into a trickle looks like a lull for up to half a second. None of this was measured on real disks.

## 278. Noise held repair at its floor

**Problem.** In the audit, on an overloaded machine, a wiped broker still lacked 265 segments after 90 s. Repair ran at about 0.3 MB a second, which is
its floor. We inferred the cause: the rate halves at each late interval and grows by 6% at each other, so noise in one interval of ten keeps it down,
though repair causes none of it. The simulator's delays have no such noise.

A higher floor from the start would cost every short repair on a slow link its bound on the p99, and was not tried. The floor now doubles each second
once repair has gone on for 10 s, up to 16 MiB a second. Neither number is tuned. A long repair on a link slower than that will delay publishers.
