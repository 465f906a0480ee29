# 320. Choosing brokers near capacity

All figures are simulated. "Twelve" is `FlowControlTest`'s cluster, and "48" is `RecoveryTest`'s at 85% with system writes charged.

## The problem

A pause at 60% missed 100 ms on 19 seeds of 30, and 48 brokers fell behind at 85%. A trace of each link's queue and intake, every 10 ms, split
a pause at 85% (165 ms) into three parts:

| Part | Cost |
| --- | --- |
| Publishers, and the writers that copy to it, find the broker silent | 65 to 75 ms |
| The resent batches and hedged chunks get through | 25 to 90 ms |
| Eleven brokers carry 93% | Waits of 80 to 200 ms, which went on rising |

The third was the root of both misses. A broker's intake swung between 1 and 32 where 9 was its share. All clients followed a delay that
was itself one delay old, and when every candidate was late they all took the least late.

## Options

Twelve at 93% with no fault and no limit on delay, the p99 in ms on two seeds:

| A broker is chosen | p99 |
| --- | --- |
| In turn, unless it is quarantined | 432, 482 |
| By lot, inversely to its delay | 508, 593 |
| That, and inversely to the square of its mean delay | 529, 579 |
| By lot with the answers that it owes, but in turn while the first is prompt | 241, 345 |
| **Always by lot, inversely to the fourth power of the answers that it owes** | 42 (one seed, and a later second) |

What a loop is owed is known at once, so it cannot swing. It does not suffice alone: among 968 brokers a loop is owed nothing by most, and a starved
broker is prompt now and then. So the lot also follows the delay to the first power, and its mean over 0.2 s to the fourth.

With that in place, each further change by itself:

| Change | Before | After |
| --- | --- | --- |
| Stand-ins are the next successors, not far brokers. Far ones took a whole stream more while the lost broker's successors took one less | 48: 3,000 to 7,000 ms behind on both seeds, under an earlier lot | One seed holds, and one is 1,391 ms behind |
| A replica is left at 1.5 times its rival, not 2 | 48 holds on 2 seeds of 6, and on 1 at 1.75 | 6 of 6 |
| It is tried again after 10 s, not 4 | 28 moves in `UnevenBrokersTest`, whose bound is 20 | 19 |
| Each avoided replica quadruples the tolerance for the next, and does not double it | 21 moves there, after the last change of [321](321-throttling-only-queues.md) | 17 |
| A preferred broker's weight counts only as far as it is prompt | Twelve at 85%, longest wait with no fault 58 ms | 43 ms |

Silence now takes 20 ms and two delays for a publisher, and about 25 ms for a writer, down from 45 and 70. Both still double after a false alarm.
That was not measured apart. A further 6 and 5 ms less gave a mean of 73 ms against 78, and was left.

## What failed

- Not throttling a lane for a queue at one of its replicas made 48 hold with rivals at 2. Under overload it doubled the quiet publishers' p99.
- Four or eight far brokers in place of two changed little, and made overload less even.
- That fourfold tolerance together with a larger first one gave 15 moves, and 48 failed on 2 seeds of 4.
- Sending new chunks to a late detour before a frozen replica changed nothing on the seeds that missed.
- Letting the mean delay fade over 8 s in place of 4 left the starved broker's one miss as it was.

## Results

| Case | Aim | Before | Now | Seeds that miss |
| --- | --- | --- | --- | --- |
| Paused at 85%, longest wait | 100 ms | 118 to 259 | Mean 81, worst 99 | 0 of 30 |
| Killed at 85%, and paused at 5% | 100 ms | 3 of 30 missed | | 0 of 30 |
| Slow disk, delay, loss: p99 over the usual | 1.5 | 1.28 | At most 1.12 | 0 of 90 |
| Thin link | 1.5 | 1.92 | At most 1.36 | 0 of 30 |
| Starved processor | 1.5 | 2.39 | Mean 1.27, worst 1.49. Before the last two changes, 1.23 and **1.57** | 0 of 30, and 1 before: there is no margin |
| 968 brokers at 85%, longest wait in the last second | Twice the first seconds' | Rising at 76% | 633 to 900 ms, against 615 to 871 | 0 of 5 |
| 968 brokers at 76% | The same | 2,415 ms | 345 to 491 ms, against 412 to 564 | 0 of 5 |

The rows of the slow disk, the thin link and 968 are from before the last two changes: the fourfold tolerance, and a limit that is steered once in two delays. All but one run of 968 used a copy of the test that also
counts each link, and checks its three bounds but not the positions. Each takes about 15 minutes and 25 GB, so it is **not cheap**. Its profile is flat:
a fifth is each node applying every change of the view, and the rest is cache misses at about 40 events for a batch. A queue of events that sorts only the current millisecond
took that queue from 14% to 8% of the samples.

The bound for a pause is the silence (about 35 ms), one more round trip (25 ms at this load) and the drain of a quarter of the cluster's traffic of that time (10 ms): 70 ms.

## On separate machines

`bench/machines` on 17 machines of two cores: 5 voters, 3 sequencers, 6 brokers and 2 clients, at 145,000 messages a second, which is 70% of the peak. Each kind of fault had
its own 17 machines, one run, and 10 s. The figures are the median of the seconds' ack p99, in ms, before the fault and from its third second on. Single seconds vary by a factor of two with no fault.

| Fault | Broker | 0.1 | Shard's owner | 0.1 | Leader | 0.1 |
| --- | --- | --- | --- | --- | --- | --- |
| 50 disk operations a second | 150, 177 | 328, 864 | 163, 162 | 494, 313 | 162, 135 | 223, 301 |
| 30 ms of delay | 85, **138** | 387, 401 | 88, 83 | 291, 383 | 75, 110 | 220, 348 |
| 2% loss | 177, 117 | 338, 461 | 112, 99 | 342, 255 | 112, 131 | 334, 459 |
| A link of 200, 1 and 4 Mbit/s | 125, **240** | 287, 4,260 | 114, 98 | 315, 183 | 128, 157 | 162, 254 |
| 16 busy loops | 68, 90 | 373, 412 | 70, 80 | 293, 213 | 80, 84 | 136, 177 |

13 of 15 are within 1.5 times, but not from one second in: a slow leader cost up to 938 ms in its second and third seconds. An earlier run gave 1.52 and 0.93 times for the two that miss. Release 0.1
was near its own peak at this rate, and its readers were seconds behind. With six brokers, going round one puts the other five at 84%, which by itself raises the p99.
