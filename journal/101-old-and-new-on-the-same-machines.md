# The old code and the new on the same machines

**Question.** With 888 brokers, the wait after the leader's kill was 7.9 s and rising ([69](69-a-thousand-machines.md)). Do the changes
of [100](100-queueing-near-capacity.md) cure that? The budget allowed 138 machines for a quarter of an hour.

**Method.** `bench/machines`, end to end up to the acknowledgement, with no readers: 110 brokers with one core, 5 voters with four,
4 shards on 5 machines with two, and 18 clients with two. JDK 25. Each row is one run, in this order, and killed nodes stayed down.

| Commit | Brokers | Messages/s for each | Ack p50 / p99, ms | Median broker busy | Remark |
| --- | --- | --- | --- | --- | --- |
| 0098191 | 110 | 8,000 | 11 / 36 | 53% | New JVMs |
| | | 14,000 | 11 / 48 | 60% | |
| | | 8,000, with kills | 9 / 22 | 37% | |
| 0098191 | 48 | 8,000 | 11 / 41 | 55% | New JVMs |
| | | 14,000 | 12 / 94 | 64% | |
| | | 24,000 | 37 / 199 | 81% | |
| | | 32,000 | 388 / 1,881 | 94% | Waits of 4 to 8 s in every second. All was acknowledged in the end |
| 0098191 | 110 | 14,000 | 24 / 133 | 79% | New JVMs |
| | | 22,000, with kills | 46 / 211 | 83% | |
| 762a6d4 | 110 | 14,000 | 25 / 113 | 75% | New JVMs |
| | | 22,000, with kills | 53 / 245 | 81% | |

| Longest wait for an ack, ms | 0098191 at 8,000 | 0098191 at 22,000 | 762a6d4 at 22,000 |
| --- | --- | --- | --- |
| In the 10 s before any kill | 80 | 598 | 913 |
| Two neighbouring brokers, five times | 111, 233, 87, 78, 155 | 733, 475, 553, 647, 721 | 561, 676, 426, 565, 594 |
| A shard's owner | 106 | 389 | **1,663** |
| The root's leader, and the 36 s after | 151 | 655 | 565 |
| Live brokers declared dead: while forming, under load | 7, 0 | 5, 2 | 9, 1 |
| Violations, in messages | 0 in 143,440,576 | 0 in 292,159,424 | 0 in 292,159,424 |

**The answer is that this run cannot say.** The new code recovered from every kill, but so did the old, with brokers as busy as in the
run that collapsed. Without the control we would have claimed a cure. The one clear difference is the shard's owner. The old code
moved that shard again 0.5 s after the takeover, to even the counts, and publishers waited 1.7 s.

**Wrong guess.** We took 8,000 a broker to be near capacity, as it was then. These machines were about twice as quick: 37% busy at that rate, against 83%.
So we looked for the limit with 48 brokers first, and killed at 22,000. The clients were still only half busy, where they had been at 90%, and there
were an eighth as many of everything. Either may be what the collapse needs.

**Also seen.** A broker with one core that is still starting can be silent for longer than `failure.timeout`, so five to nine were declared dead
in the first 4 s of each large cluster. Each joined again by itself. A killed process resets its connections, so all these failures
were noticed sooner than a silent one would be.
