# Who decides that a publisher may send?

## The problem

Release 0.3 did not survive a stall when the network was the limit. 2,000 publishers with connections of their own, at 60% of capacity, never
recovered from a pause of 4 s. A broker answered `BUSY` after a batch had crossed its link, every connection could always send one, and the client sent it
again within 100 ms. Those uploads left no room for the copies that drain the queue. No test showed it, since the simulator's links were per-frame
delays, and its largest overload had 30 publishers.

`OverloadTest` gives three nodes links of 7 to 10 MB/s that their connections share as TCP's do, and 1,500 publishers with connections of their own.
Figures are simulated and of one seed unless they say otherwise. A share is of the peak that a few publishers reach. They were taken as the work
went on, each step on top of those before it, and a change of timing alone moves one by up to 0.1.

| Case | The window of 0.3 | Credit |
| --- | --- | --- |
| The backlog after a stall of 4 or 10 s at 75%, six kinds | 0.00 in each, with 13,000 to 89,000 resends | 0.98 to 1.05, with 280 to 500 |
| 150% for 20 s, three brokers | 0.05, and some clients got nothing | 0.99, and the least share 0.93 |
| The same with twelve | 0.06 | 0.96, and 0.85 |
| 1,500 batches of 64 KiB at once | 0.20, each uploaded 10.7 times | 0.89, and 1.02 times |
| 150 of 1 MiB | 0.33, and 6.7 times | 0.73, and 1.02 |
| 30 of 6 MiB | 0.43, and 5.2 times | 0.80, and 1.01 |

The old column already has the transport that reserves a frame's memory. So **the second source of resends** in a burst of large messages, beside
connections closed for memory, is the same `BUSY`: a ring of 16 MiB holds 16 such batches, and each further one was uploaded, refused and uploaded again.
Smaller third and fourth sources are below: hedges of batches that were only queued, and the writer's own.

## The design

It follows Homa and Breakwater. [Publishing](../docs/internals/credit.md) has the rules. Three choices were made before any run:

- **Credit is a running total,** as in QUIC, and not a window. The broker then knows what it has promised, whatever the client has meanwhile sent elsewhere.
  `WANT` carries the client's total, so the two cannot drift apart.
- **A frame's header is a request too.** The transport asks the lane before it reads a frame. So old clients, and credit that was given ahead, wait in the same
  queue as those who ask, and there is one mechanism.
- **The queue goes by finishing times on a fluid clock.** With start times, or a clock that jumps to the request in service, a message of 100 bytes waits
  behind all 128 of 8 MB that came before it.

## What each part gained

Credit alone, with calls, the gate and the last moment's grace, ended the collapse and missed the aim: backlogs drained at 0.61 to 0.92, and the burst of 1,500 ran at 0.36.
Counting resends by their cause led to the rest.

| Change | Why | Before | After |
| --- | --- | --- | --- |
| A lane sends a descriptor again when its shard has held it too long | The batch before it waited for credit for longer than that | 641 and 455 uploads after two stalls | None |
| A hedge needs a broker with credit to spare | All brokers looked late | 53 of 150 large batches went twice | None |
| A writer's free hedge waits a microsecond for each byte | A chunk of 6 MB looked like a hung disk | 133 MB hedged for 189 stored | 45 MB |
| A silent connection that has batches is kept for 16 s, not 6 | After a stall of 10 s all were sent again | 1,444 resends, and 0.61 | 632 at 12 s, and 0.81 |
| An idle crowd shares four pools | Its first batches took the link for seconds, mostly to the one preferred broker | 1,500 at once: 1.96 uploads each | 1.72 |
| A call that is arriving is not overdue, and the time allowed grows with the lane's delay | On a full link every call was late, so more were made, and all got later | 0.40, and 1.72 uploads | 0.84 and 1.02, together with the next |
| A saturated writer among few brokers bears a slow replica | See below | Drains of 0.82 to 0.94 | 0.90 to 1.03 |
| The least pool of large batches is 4 MiB or three, and their free hedge waits longer | 24 of 1 MiB are a queue of 6 s | 1.33 uploads | 1.01 |
| The target counts one and a half syncs | Batches that are called at a sync miss the write that it starts, so they always wait for two | Slow disks carried 0.54 to 0.70 of an offered 0.7, six seeds | 0.69 to 0.73 |
| The pool stretches for a short backlog | The old window let quiet publishers go beyond it. Without that, quick lanes overflowed to slow ones | `RecoveryTest` at 85%: 570 to 680 ms in its last second, and failing | 280 to 420 ms |
| A quiet publisher waits at all its brokers at once | It waited for one broker's next sync | Its p99 in overload, 61 ms | 47 ms |
| It may take its connection's next turn early | The longer target had cost it 5 ms | 48 to 56 ms | 45 to 53, six seeds |
| The last quarter of the ring is for connections with one batch | In a small ring they waited for a slow sync before their own | `PushbackTest`: 101 ms | 71 ms |
| One who comes straight back keeps its place on the queue's clock | A large batch moved the clock past those with small ones, at each turn | One of two users got 0.38 of the other | 0.48. The rest was a test that measured before the pool had closed. It is now 1.0 |

**Moves under saturation.** A writer leaves a replica that takes 1.5 times as long as a detour. On full links the detour always wins, since it has no backlog of its own.
With three brokers and f = 1, once two writers copy to the same node its link carries every batch, and the capacity falls by a third. On real processes that held a drain at 35,000 a second where
the links allow about 50,000. Bearing slow replicas among 48 brokers made `RecoveryTest` fall behind by 2.6 s, so the rule is only for few. Placement by capacity would replace it.

**Clients of release 0.3.** The simulator can only make today's client speak the old frames, and showed 0.85. The real one carried 64% at 150%, and drained at 37%, with three bytes coming in
for each that was acknowledged, where two are needed. Its probe of other brokers is a small padded ping, which the fair queue put first. So every other broker looked quicker, and a batch that lay unread went again every few seconds.
A saturated lane now answers no such ping, and passes on few `RESEND`s. Together with a smaller window in a crowd, that gave 86% and 90%, and 2.3 and 2.7 bytes. Each is one run on a busy machine.
Its shares stay uneven, probably since one batch that lies unread at the thinnest broker holds up all later ones. Adding the wait in the queue to the delay that such a client is told
cut the timeouts from 2,720 to 32 in one run each, left the least share at 19% and the rate at 34 MB/s, and was not kept.

**A greedy lane.** A lane whose uploads filled its own link saw long pings, took them for distance, and opened its pool. Its neighbours' copies starved, so their pools closed, so its own copies were quick.
On one seed of four, three brokers carried what one link does, and a user got 0.44 of another. A saturated lane among few brokers now goes by its calm ping: six seeds of six are fair, and drains rose from 0.92 to 0.96 to between 0.95 and 1.00.

**Dead and slow crowds.** A test on real processes paused 300 publishers that each waited with 1 MB, and the living got nothing for 16 s: each dead one was called in turn.
Those that have stopped repeating their `WANT` are now passed over. And 16 slow uploads of 6 MB held up one of 300 kB for 10 s, so far smaller ones now pass them.
They can still wait for the transport's memory for unfinished frames, which goes in order.

## The starvation on 48 brokers

At 4 M messages a second, the median wait was 116 ms while some publishers waited for minutes. **This was not reproduced at that size, so the cause is inferred.** In 0.3 a publisher that found no room queued at one link,
and stayed there until its turn. One with connections of its own never left its three brokers. Links differed fourfold, so some neighbourhoods were over capacity while most had room, and there
the collapse above ran by itself. Twelve uneven brokers show the same shape in the simulator: with the window some clients got nothing, and with credit the least got 0.84 of its share.

## When the thin link is the client's

Credit left the same collapse on the other side. With an idle cluster every publisher had credit, so a backlog went into the sockets at once. The uploads
shared the client's link and all ended late, their brokers seemed silent, and the copies went down the same link.

| Option | Verdict |
| --- | --- |
| More patience while uploads are slow | Not built. Thirty uploads that share a link still all end at their timeout, and requests to give up wait behind them |
| One window for the whole loop | Not built. A dead broker's batches would fill it, and hold up the failover |
| A window for each broker, shared by the loop's connections and steered by the time on the way | Chosen |

Real processes behind 4 Mbit/s, which carries 480 kB/s, one run each on a busy machine:

| Load | Before | With the window |
| --- | --- | --- |
| 100 x 2 kB at 150% | 45% carried, 99,523 resends, 7,640 unknown, least share 4% | 93%, 1 resend, none unknown, 96% |
| 30 x 50 kB at 150% | 70%, 89 unknown | 97%, 13 resends, none unknown |
| 100 x 10 kB at 75%, paused for 10 s | Never drained, 564 lost, 22 unknown | Drains at about 95%, none lost |

Five hundred publishers at 75% of 40 Mbit/s never drained after such a pause, and now do at about 95%. The simulator shows 0.94 to 0.99 in such cases.
A request for a call keeps a place in the window until it is answered, or all waiting connections would ask at once.

**Separate clients behind one link** still collapsed, since each has its own windows and always one batch for each broker. Counting showed false alarms to be the cause, and hardly any hedges. So patience now follows
the time on the way when that is long to two brokers. Simulated, behind 500 kB/s:

| Step | 100 clients drain a stall | 50 x 2 kB at 150% | 20 x 50 kB at 150% |
| --- | --- | --- | --- |
| The window alone | 0.50 | 0.39 | 0.25 |
| Patience from outcomes, and a least window of 4 KiB, not 16 | | 0.88 | 0.56 |
| False alarms count as samples, and patience falls gradually | | 0.96 | 0.70 |
| The last moment is as long, and asking a second broker for credit stays quick | 0.80 | 0.96 | 0.76 |
| One upload at a time for a client whose ways all take a second | 0.80 | 0.94 | 0.98 |
| Windows shrink after a stall of all brokers | 0.95, and 0.92 to 0.95 over four seeds | 0.94 | 0.98 |

With three uploads for each client, each took so long that it was given up on its way. After a stall, every client sent its whole backlog within its first window, took the queue for silence, and sent it again.

- Sharing the window from 150 ms on held one client with batches of 1 MB to 4 MB/s of 12, where the thin links were the brokers'. Hence the second.
- Delaying a resend while the link is congested gave 0.87. It would also delay the failover after a stall, and a form that did not gave 0.75.
- Shrinking only the silent broker's window gave 0.88 to 0.90.

### Large batches on many connections

One client with ten connections and batches of 500 kB passed or failed its test by chance. A trace of every send showed two wastes.

- **Up to 18 batches left together,** and were given up on their way. A link whose call had lapsed got its turn at the window, found that it had asked already, and so
  reserved nothing. The turn passed on, and each such link sent when it was next called. A turn now always asks and reserves.
- **The link idled for 7% of the time,** while each lone batch was stored. A ping now follows it. At first that gained little, since the broker's credit
  usually goes in the same frame, which is then not marked as a pong. The client takes either for the answer.

The least and the median share of the link over twelve seeds, at 150% of 500 kB/s:

| Variant | 10 x 400 kB | 10 x 500 kB | 10 x 1 MB | 1 x 500 kB | 5 clients x 500 kB |
| --- | --- | --- | --- | --- | --- |
| Before | 0.71, 0.87 | 0.71, 0.91 | 0.72, 0.88 | 0.92, 0.94 | 0.83, 0.93 |
| A turn always asks, and only a pong frees the window | 0.93, 0.95 | 0.92, 0.93 | 0.88, 0.92 | 0.95, 0.98 | 0.83, 0.95 |
| Credit frees it too (chosen) | 0.96, 0.97 | 0.97, 0.98 | 0.95, 0.98 | 0.96, 0.98 | 0.83, 0.94 |
| The broker marks that frame as a pong instead | 0.97, 0.97 | 0.96, 0.98 | 0.95, 0.98 | 0.97, 0.98 | 0.78, 0.93 |

The last two are alike, and the chosen one changes nothing for clients that are not congested. Over five seeds with 500 kB, the ping alone gave 0.79 to 0.91.
[Making late calls wait again](alternatives/late-calls.patch) had given 0.91 to 0.93, with some publishers under half of their share. That rule adds nothing once a turn always asks,
and neither does keeping the reservation until a pong. Asking only while the window is shared left 400 kB at 0.83 to 0.95.

**Still open:** the least publisher gets 0.69 of the mean in the median seed, where it got 0.80, and 0.61 in the worst, where it got 0.57. With 1 MB the worst is under 0.3, before and after,
probably because a round of thirty links takes longer than the delivery timeout. Five separate clients still have poor seeds.

Checked again at 14bc1dd6 with eight seeds: 10 x 500 kB carried 0.96 to 0.99, 10 x 1 MB 0.88 once and otherwise 0.97 or more, and five clients 0.86 to 0.97.
With 1 MB a fair share is six batches, and the least publisher got under half of it in one seed. On shared connections it did in two.

## A listener's share

A Kafka listener's loop is one connection, so twenty producers beside twenty of Weft's clients got a quarter of their due. `WANT` now says for how many clients it speaks,
which is its weight among its user's connections. Lying gains no more than opening connections does. Counting the waiting publishers would have needed no help from the listener,
but it has one for each partition, and producers without an id share those. In the simulator a gateway for twenty gets 1.02 of what twenty others do.
On real processes Kafka's twenty got about 6 MB/s beside 7.5, where they had 1.5 beside 12.5.

## What failed

- Counting only the part of the calls that clients really use, as airlines do. It gave the drain about 0.04, and in one of two versions made `RecoveryTest` fall behind.
- Asking only brokers whose delay is near that of the first. No gain.
- Giving quiet publishers three turns of four gained 2 ms at most.
- Choosing a quiet publisher's broker by delay alone raised its p99 from 53 to 65 ms.
- A least pool of 48 batches made floods worse, and one of 21 carried only 0.89 to 0.91 in `FlowControlTest`.
- A target of three or four whole round trips cured the slow disks too, and raised the quiet p99 to 57 and 66 ms.

A paused crowd with batches of 1 MB seemed to stall the others for 3 to 7 s. Most of that is their fair share. On real processes, four publishers beside 300 got nothing for three seconds
*before* the pause, since a round of 304 MB takes 21 s at 14 MB/s. In the three seconds after it they got 2, 9 and 12 MB. A client repeats its `WANT` twice a second, so no broker can know much sooner.
Timing that silence by the clients' own answers, and allowing only two pools of slow uploads, left the longest wait at 6.9 s, and slowed bursts of 6 MiB from about 0.75 to 0.66. Neither was kept.

We had guessed that a client could tell a dead broker from a full link in time. In a flood it cannot: a ping took seconds, and there were thousands of false alarms
in each run, as there still are. What helps is that an alarm costs nothing. The resend needs another broker's word, and the first broker keeps the batch if it speaks before that.

## On real processes

The pause of 4 s that never ended now drains at 43,000 to 48,000 messages a second, with none lost. 128 messages of 8 MB pass a link that needs 8.2 s in 8.7 s.
[Performance](../docs/performance.md#overload-on-thin-links) has the other cases. Where links are no limit, on five nodes of one 32-core machine with `bench/point --rates 6400,0`, in turn:

| Commit | Ack p50 at 6,400/s, ms | Peak, thousand/s |
| --- | --- | --- |
| 0.3 | 2.8, 2.8, 6.0 | 797, 765, 468 |
| `7071faa9`, with credit and the topic index | 3.0, 3.4, 9.0 | 653, 721, 411 |
| `c6d819f1`, just before credit, on another host | 3.1, 3.6, 3.7 | 314, 208, 515 |
| `47218adb`, credit, on that host | 3.6, 3.5 | 653, 516 |

The first host was short of processors in its third pair, and the first run of the last row passed its limit of 45 s. So the median is higher than in 0.3, and these few runs show no part of that to be credit's.

`bench/overload --scenarios uneven` was run many times around 7276d3c4, on a machine with a load of 60 to 140 on 32 cores. The peak of a calm run is 42 MB/s.
With priority for the processors, two runs carried 38 and 40 MB/s, with full shares and nothing lost or unknown. Without it, runs of 20 s carried 24, 40, 2.7, 13 and 41, and in the three poor ones messages timed out as lost.
Runs of 8 to 10 s carried 22 to 42, and their first seconds were the slow ones. 3eaf2a6d fell to 18 beside the 22. A starved client is the likely cause, but the run of 2.7 was not traced.
Starving only the client gives the same picture, though not so low a figure. Stopped for 90 ms of each 100, the client of 7276d3c4 carried 11 MB/s with a least share of 25%, and that of d91e79a8 16 MB/s and 58%.
On half of one core they carried 14 MB/s and 0%, and 16 MB/s and 60%. Messages timed out in all four runs.

`bench/overload` at d91e79a8, on an idle machine with 32 cores and three or four clusters at a time. Each scenario had a new cluster, and the peaks were 39.7 to 42.8 MB/s. Nothing was lost, unknown or wrong.

| Scenario | Part of the peak | Least share |
| --- | --- | --- |
| `uneven`, three runs | 93%, 95%, 91% | 100% |
| `overload` | 95% | 78% |
| `large` | 91% | 83% |
| `bursts`, `all-nodes`, `clients`, `cold-start` | 95%, 93%, 98%, 92% | |
| `leader`, `node` | **Just under 90%, and 87%** | |

## What it costs

- A crowd with large batches pays a round trip at any load: with a pool of 2 MB, more than 128 connections that send 64 KiB.
- In overload a quiet publisher's p99 is 45 to 53 ms in `FlowControlTest`, where it was 45, and the cluster carries 0.94 of its links where it carried 0.96.
- A client of release 0.3 uploads unasked. If it has waited nearly all of its timeout by then, it gives up a batch that lies unread, and those bytes are wasted.
- `RETRY` for a full table, a closed segment, and a batch over a size limit that is in doubt still cost an upload. None is for lack of room in the pool.
- Fairness is for each lane. A client that is connected to more brokers than another gets more.

## Figures of earlier builds

Each figure is **one run**, except where three are given. Three to seven clusters shared a 32-vCPU machine, and with `--kafka` a difference of ten points is noise.
A figure with ~ was worked out from the acknowledgements of each second, and its run's other counts were not kept.
The peak was 39 to 44 MB/s with Weft's client, and 20 to 26 MB/s with Kafka's.

| Scenario | Weft's client, 0.3 | Weft's client, 0.4 | Kafka's client, 0.3 | Kafka's client, 0.4 |
| --- | --- | --- | --- | --- |
| **At 150%:** the part of the peak that is carried, and the least share | | | | |
| `overload` | 38%, 0% | 91%, 62% | 90%, 53% | **~84%, ~84% and ~90%**; 82% in an earlier run |
| `uneven` | | **89%**, 99% | 107%, 100% | 102%, 100% |
| `large` | | 102%, 85% | | ~101% |
| **At 75%, in bursts:** the drain, as a part of the peak | | | | |
| `bursts` | | ~99% | | ~95% |
| **After 10 s of stall at 75%:** the drain, as a part of the peak | | | | |
| `all-nodes` | 20% | 104% | 93% | 111% |
| `leader` | | 93% | 96% | 95% |
| `node` | | ~92% | | ~90% |
| `clients` | | 97% | | |
| `cold-start` | | 97% | | 109% |

The bold figures miss the target of 90%. Empty cells were not measured. With Weft's client, 0.3 lost about 400,000 messages in each run, and left 237,000 and 544,000 with no outcome.
In the other runs without ~ nothing was lost or unknown, and no run had a violation.

Later builds of 0.4 ran these again at 150%, once each, on a busy machine. The drains were not measured again.

| Client | Scenario | Part of the peak carried | Least share |
| --- | --- | --- | --- |
| Weft's | `overload` | 92% | 77% |
| | `uneven` | **Just under 90%** | 100% |
| Kafka's, whose peak rose from 24 to 33 MB/s | `overload` | 104% | 90% |
| Weft's of 0.3 | `overload` | **78%**, and 2,720 timed out | 19% |

## Two reasons, as of 0.6

A lane measures the baseline of its pool all the time. Slow disks and long links therefore do not shrink the pool, since sending less would not make them any quicker. A stall brings nothing to measure, so the pool then closes to what suits the lane's recent rate. Otherwise a slow broker would come out of it with as long a backlog as a quick one.

Credit says that the broker has room, but the thin link may be the client's own. Uploads that queued there would all end late. The client would take that for silence, and send them again over the same link. A publisher that waits for its own link connects to no further brokers, because that would only add packets.
