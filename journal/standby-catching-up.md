# How a standby catches up

## The problem

At 60% of its primary's peak, a standby of 0.6 never made up a cut, and at 40% it tripled the primary's p99 ([figures](standby.md#on-idle-cores)). The aims were half of what the links leave, then a lag under 2 s, and a p99 within 1.5 times its usual.
The first two are met in the simulator. On real links the standby now keeps up, catches up only sometimes, and misses the third.

| Where the long link stood idle | Now |
| --- | --- |
| The next cut was asked for when the last had loaded | Up to 16 are under way, each going on from the one before. Eight span the lag, so the lag falls in even steps |
| A wave of segments waited for its busiest broker | A copy begins when another ends, on the broker that has least to do |
| The second replica began when the first had a whole segment | The first has the others fetch what it has synced |
| One request of 8 MiB for each segment, from one holder | A repair's `SegmentStreams`: one measured window, from all holders |

The changes were not timed one by one.

## Choices

**The catalog is never more than one cut ahead.** Noting a later cut's arrivals at once would close segments that the next cut lists as open, and give them later marks. So bytes for later cuts are only fetched, and the brokers confirm them when their cut is the next. That costs one local round trip. The archive's segments are not fetched ahead, since a promotion drops only those of one cut.

**Bytes are fetched for four later cuts at most.** With no bound, quick brokers took the links from the one that the next cut waited for, and cuts loaded in bunches: 7 or 8 times in 13 s, against 11. With two, a cut of 8 s at a round trip of 200 ms took 20.6 s to make up, against 15.4 with four and 13.9 with no bound. The figures below are from before this bound.

**A failure drops all the cuts that wait.** Merging them would need a rule for every part of a cut. The primary remembers the changes since its last 17 cuts instead. One of 0.6 remembers two, and then lists everything.

**Oldest first.** Following the tail and filling in the backlog would need no floor. But nothing could load until the very end, and an open segment must be appended in order.

**Followers are told with the leader's own order,** which brokers of 0.6 know. The leader still asks each itself, so nothing depends on that.

**The primary paces all of it,** as a kind of work of its own in `BackgroundBudget`. Pacing only a standby that is behind has two stable states: one that slips behind beside a crowd of late readers would stay there.
Its floor is 1.05 times the node's part of the log. That goes on through the budget's rests, so it counts as usual and does not hold repair at its floor.

## In the simulator

`LoadedPair`: three nodes at each site, f = 1, 16 KiB messages from 12 publishers, no reader, and links that connections share evenly. One seed each, with four cuts in the lag and a floor of 1.1.

| Link in MiB/s, load, segments, round trip | Cut | Limit | Unpaced | Paced | Ack p99 in ms: alone, unpaced, paced |
| --- | --- | --- | --- | --- | --- |
| 4, 40%, 32 MiB, 80 ms | 20 s | 13.3 s | 15.2 s | 19.0 s | 86, 197, 146 |
| 4, 60%, 256 KiB, 80 ms | 20 s | 30 s | 31.8 s | 32.4 s | 132 to 156, 873, 264 |
| 12, 60%, 64 MiB, 80 ms | 10 s | 15 s | | 20.7 s | 71, not run, 65 |
| 12, 60%, 64 MiB, 200 ms | 10 s | 15 s | 30.1 s | 27.3 s | 72, 110, 116 |

Paced and keeping up, it was at most 0.6 to 1.0 s behind. Each byte crossed 1.02 to 1.05 times. `BusyStandbyTest` holds three such cases to twice the limit.

## Real processes

`bench/standby --link 40 --rate 3800 --steps cut --data /dev/shm`, which is about 60% of the peak, with one reader, 80 ms and a backlog of about 50 MB. All six nodes, the load and the wire shared four cores of a busy machine. **Each row is one run.**
The links carry 4.8 MB/s each. The load takes 61% of the primary's, and 92% with a standby that keeps up. So the limit is 25 to 45 s, depending on how much else the run sent. The p99 is that of a usual second.

| Build | Behind, median and worst | p99 in ms: alone, keeping up, catching up | Took, for a load of 4.4 MB/s | Caught up |
| --- | --- | --- | --- | --- |
| 0.6 | 3.6, 5.3 s | 25, 29, 77 | 3.8 | Never: it fell further behind |
| Floor of 1.1, and the least rate on top | 0.6, 1.1 s | 10, 50, 128 | 4.9 | Not in 67 s |
| The same, [filling gaps](alternatives/standby-fills-gaps.patch) | 0.5, 0.9 s | 16, 50, 155 | 4.9 | Not in 67 s |
| Filling gaps, floor of 0.5, resting | 1.0, 2.1 s | 30, 46, 113 | 4.9 | Not in 35 s |
| An ordinary kind of work, which rests, with a floor of 1 and the least rate | 1.1, 2.8 s | Not kept, 110, 120 | 4.3 | Not in 43 s |
| **Floor of 1.02 in all** | 0.6, 0.9 s | 10, 49, 96 | 5.9 | **41 s**, with a limit of 25 |
| The same, resting while it gains | 0.7, 3.5 s | Not kept, 45, 86 | 5.4 | Not in 43 s |
| Floor of 1.05 in all, as released, on starved cores | 5.2, 6.1 s | 79, 219, 142 | 5.1 | Not in 67 s |

With links of 100 Mbit/s and the data on a shared disk, neither 0.6 nor the second row's build caught up in 99 s. They were 8.7 and 3.1 s behind before the cut.

A first copy of 80 to 100 MB took 14 to 20 s, and 27 on starved cores, where the links need 11 to 13. 0.6 took 20. One of 750 MB took 52 s with both, where they need 40. Such logs have few segments, and the brokers' shares are uneven. In two runs one broker got none.

Not measured: a cut of a whole minute, 40% of the peak, tiny segments or a large first copy on real links, a standby of mixed releases on real processes, and three runs in turn.

## What stands in the way

- **One queue.** A smooth flow that fills a link from 61% to 92% multiplies the wait of every burst behind it. A single queue's formula gives about five times, and five was measured. No pace avoids that: the standby's bytes would have to go last. Filling gaps changed nothing, probably since TCP's own pacing smooths a long connection's pieces again.
- **The budget does not stop short of a full link.** While the standby caught up, every link of the primary sent 4.8 MB/s in every variant. The likely cause is that a window of 180 ms still drains during a rest of 200, whose delays are then learnt as usual. That was not traced. Resting twice as long would cost more than the links leave.
- **Full links waste some of themselves.** In the worse runs the primary's nodes took in 4.2, 1.4 and 4.2 MB/s in place of 2.9 each, as when writers avoid a replica. The 0.6 MB/s more that they then sent was half of what was left to gain with.

## Wrong guesses

- That a generous floor is harmless. A tenth and 384 KiB/s on top were all that these links had left.
- That `StandbyCopiesTest` flipped bits before they were on the medium. It flipped them [in holes](replaced-tests-0.7.md#a-standby-that-copies-without-waves).
