# Why do late readers lose ground while cores stand idle?

## The problem

Replicas hold fetches from segments that were last written over 1.5 s ago, and serve them under [the background budget](background-work.md). That protects publishers by starving readers.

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

## A plan

None of this has been built or measured.

| Cause | Change | Why not something else |
| --- | --- | --- |
| The age of the bytes | An index server marks each frame of entries that reaches its end, for peers of release 6. A reader that has kept up with such frames in the last few seconds sends its fetches unpaced, which replicas already understand | Young bytes prove a recent position, so the replica's rule can stay for all others. Asking for the log's end would add a request for each reader. "It has fetched all its entries" is also true of a replay that waits for the index |
| The charge | Charge a filtered fetch for its share of the slots, and settle the difference once it is sent | Charging only afterwards would let all sessions burst together |
| The budget | Steer readers by a smoothed and clipped excess, against about two fifths of the usual delay, in gentler steps. One stall then cannot halve it, so `RecurringDelay` and the readers' ten seconds of patience can go | A floor for each late reader has no bound, and [thirty of them](background-work.md#the-budget) once raised the p99 to 2 s |
