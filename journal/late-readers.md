# Why did late readers lose ground while cores stood idle?

## The problem

In 0.5, replicas hold fetches from segments that were last written over 1.5 s ago, and serve them under [the background budget](background-work.md). That protects publishers by starving readers.

- The budget halves whenever one interval of 50 ms is an eighth to a half slower than usual, for any reason, and grows by 4% otherwise. So one late interval in twenty holds it at its floor, which is enough for one reader.
- A member is charged for the whole range that is scanned for it. Sixteen members need sixteen times the log.
- It judges the age of the bytes, not the reader. When a publisher's long gap closes, its old batches get new positions, and readers at the tail are held.

The target is that a third of the groups start late from disk, each gains 3 s a second, and the others' p99s stay within 1.5 times their usual.

## How we knew

These are single runs of c8f3c50e on 14 cores, as it is and with [pacing turned off](alternatives/read-unpaced.patch), and of [the prototype of stripes](cost-of-readers.md).

| Load | Paced | Unpaced | Prototype |
| --- | --- | --- | --- |
| Eight of ten readers 4 s late, at 60,000/s on tmpfs | Gained 1 s in 16, on 5 cores | All 4 s in 1 | |
| 30 readers that split the keys four ways: delivery p99, ms | 3,303 and 3,559 | 22 | 9 |
| Four of twelve 15 s late, at 80,000/s on the disk | Lost 4 s in 12 | All 15 s in 3 | All 15 s in 2, from the page cache |
| Their ack p99 before and meanwhile, ms | 10, 16 | 12, 46 | 13, 8 |

Pacing only bytes older than 10 s moved the trap, and did not remove it. A cold replay by itself gave 1.2 GB/s, which was 89% of that disk.

Then `bench/readers` ran on 32 cores, with a build that logs each interval of the budget. A star means that the host kept the machine waiting for two to five cores, on average.

| Load | Gain, s a second | Ack p99 before, meanwhile, ms | A broker's mean delay in the median interval, ms | Its intervals over the target |
| --- | --- | --- | --- | --- |
| `late`: ten of 30 groups 60 s late, at 20,000/s\* | 2.3 | 39, 47 | 5.0, 7.1 to 10.5 | 13%, then 6 to 22% |
| The same, unpaced | 10 | 7.0, 15 | 1.2, 1.8 to 2.3 | |
| Four of twelve 15 s late, at 80,000/s\* | −0.5 | 13, 16 | 1.9, 2.2 to 2.6 | 3%, then 16 to 29% |
| The same, unpaced | 5 | 11, 47 | 1.6, 6.0 | |
| `late-members`: four groups of four, 20 s late\* | −0.9 | 61, 138 | | |

So the p99 rises about as the mean delay does. A rise of a quarter, well within the target, holds the budget at its floor, and so does a busy host with no late reader at all.
At 80,000/s on one shared disk, the unpaced run suggests that there is no room for 3 s a second within 1.5 times the p99.

## What changed

| Cause | Change | Why not something else |
| --- | --- | --- |
| The age of the bytes | An index server marks entries within 1.5 s of its end, by the root's clock. A reader that keeps up with those (`TailWatch`) sends its fetches unpaced | Marking only frames that reach the end would call a reader late after any long election. Asking for the log's end would add a request for each reader |
| The charge | A filtered fetch pays for its share of the slots, and settles the difference once it is sent. It pays for at least a sixteenth of what it scans | Charging only afterwards would let all sessions burst together. With no least charge, a filter that matches nothing would scan at full speed |
| The budget | Readers yield only to a delay of 1.4 times the usual *peak* (`UsualPeak`), and by as much as the excess. What delay remains once they have yielded for 0.2 s becomes usual. They return quickly to half of their recent best rate | A tail latency is made of the worst intervals, so noise that was there before must not count. A floor for each late reader has no bound, and [thirty of them](background-work.md#the-budget) once raised the p99 to 2 s |
| Reading far ahead | A reader's lead stops growing while its windows only queue | Eight members at the budget's floor had asked one replica for seconds of the log while another fell idle. The slowest was 9.9 s behind after 8 s, and now none is |

Heads still fetch recent and old positions over separate connections. The mark makes that needless for pacing, but a connection's queue and its socket would be shared.

## What we tried

These are single runs of `bench/readers` on 32 cores, shortened to 25 s of lag and about 10 s of measuring. That is hard on a slow start. The last three rows had stripes.

| Budget | Gain, s a second | Ack p99 before, meanwhile, ms |
| --- | --- | --- |
| Usual peaks, learnt anew only after 10 s at the floor. Margins of 1.0, 1.125 and 1.3 | 1.7, −0.8 and 2.5 | 9.2, 14.8; 7.3, 11.4; 8.8, 10.1 |
| Learnt anew after 0.2 s, with quicker growth well below the peak. A margin of 1.25 | 0.3 | 10.0, 16.5 |
| The same with 1.5 | 3.6 | 7.9, 11.3 |
| No pacing | 12.5 | 9.2, 21.2 |

The first guess was that the margin decides. It hardly does: delays drift by themselves, and the p99 rose by half in runs in which readers took next to nothing.
A trace showed one broker cut to 3 MB/s by such noise, and all readers waiting for it, while the others' unused budgets shrank. So a budget now keeps half of what it has shown to be harmless.

`BackgroundWorkTest.tenReplays` has links that replays can fill, and a bound of 1.5 times the p99.

| Simulated | Seeds over the bound |
| --- | --- |
| The mark judged at the position up to which a reader had *asked* | 3 of 12, up to 2.8 times |
| At the position that it has reached | 3 of 12, up to 1.9 |
| A late reader's young bytes are held too, with growth of up to a third below the peak | 5 of 12. A replica that writes nothing does not feel its link fill |
| The same with growth of 4% | 2 of 12 |
| And one young segment no longer excuses a session's others (chosen) | 0 of 20, up to 1.35 |

Those misses were single bursts of 3 to 4 MB. A replay reads ahead to the log's end, and bytes under 1.5 s old went out unpaced. That may also explain [the earlier misses](background-work.md#the-budget).

## What is not shown

The budget that was chosen has had [one run](stripes.md#the-result) on a quiet machine. Late groups gained 4.6 s a second, but the others' p99s rose 1.63 and 1.53 times, where 1.5 is the target. So [its margin is now 1.25](where-reading-time-goes.md#what-each-change-gains). The runs above are of its forerunners, of which only one gained 3 s a second within 1.5 times the p99 of acknowledgements. Its delivery p99 rose 1.75 times.
