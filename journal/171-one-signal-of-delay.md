# One signal of delay for publishers

Figures are simulated. Unless they say otherwise they are from `FlowControlTest`: twelve brokers whose links set the capacity, and four clients.

**Problem.** A lane's window aimed at a ring that was 75% full, which is a standing queue. The publisher had four estimates of latency and four
verdicts on a broker, all from whole round trips, so a stall of the root made every broker look slow. Overflow went to neighbours, which keep each other's copies.

**The signal** is the time to store: the way there and back, plus the lane's time from admission to f+1 syncs. A frame says how long its first
batch was in the broker, which separates the two. A ping refreshes both, so a slow broker is watched without sending it anything that matters.

## Admission

At three times capacity, as a share of what the links could carry. Rows above the line are one seed, below it three.

| Controller | Acknowledged | Quiet publishers' p99, ms |
| --- | --- | --- |
| The ring alone | 0.87 | 701 |
| Close above a target, and raise the target when closing does not help | 0.62 to 0.85 | 167 to 783 |
| Open by the square root, target four times the least delay | 0.93 | 157 |
| The same, twice the least plus 4 ms | 0.95 | 50 |
| --- | | |
| Raise the target after ten late periods | 0.88 | 105 to 114 |
| Raise it when the rate has halved for 0.4 s | 0.83 to 0.94 | 46 to 101 |
| Never raise it | 0.92 to 0.94 | 45 to 48 |
| **Raise it when the rate has halved for 1.8 s, or fallen to a fifth for 0.6 s** | 0.92 to 0.94 | 45 to 48 |

Two things went wrong. Lanes that share a link have no fair resting point if both open and close in proportion: windows on like machines
drifted to 4 and 415 units. Opening by the square root gives them one. Its step had to be in bytes and scaled by the lane's rate. In units of the ring it was 64 bytes in
`RecoveryTest`, whose longest wait then grew to 1.4 s.

The other is that a lane cannot tell a slow disk from another lane's queue. One that raises its target for the latter takes over the link, and its
neighbours raise theirs in turn. Never raising it would throttle a cluster whose disks all turned slow for good. **The cost** of the rule that is left: such a
cluster is throttled for one or two seconds, and one that loses less than half of its rate that way stays throttled until a batch is quick again.

## Choosing

Giving a late broker's turn to the quickest made all clients swing together: a broker's intake went from 11% to 165% of its share, at 85% load.
Keeping one turn in n² at n times the usual delay, together with the fairer windows, took the longest wait after a kill from 1,207 ms to 111. One in n and one in n⁴ were no better.
A quarantine starts only while another broker is prompt, or a hiccup of a shared disk would start one for all.

Going far when a window is full is wrong for a publisher with its own connections. The heaviest got round their share, and a quarter of
all batches were refused in `PushbackTest`. Going far only for delay still had up to a fifth refused. So they go far only in place of a broker that is not healthy.

## Results

`FlowControlTest` with `-Dweft.seeds=30`, together with hedged writes, and before the change for fast lanes below and a least step of 2 KiB for 1:

| Case | Aim | Median | Worst | Seeds that miss |
| --- | --- | --- | --- | --- |
| At 70%, p99 against its usual: slow disk | 1.5 | 0.93 | 1.06 | 0 |
| 30 ms more on the round trip | 1.5 | 0.97 | 1.13 | 0 |
| 2% loss | 1.5 | 0.97 | 1.28 | 0 |
| A fifth of its link | 1.5 | 1.09 | 1.92 | 1 |
| A fifth of its processor | 1.5 | 1.46 | 2.39 | **13** |
| Longest wait, ms: the busiest broker killed at 85% | 100 | 60 | 331 | 3 |
| Paused at 5%, when it carries nearly all | 100 | 69 | 79 | 0 |
| Paused at 60% | 100 | 102 | 190 | **19** |
| Three times capacity: share acknowledged | 0.9 | 0.93 | 0.83 | 1 |
| Quiet publishers' p99 against its usual | 2 | 1.56 | 5.87 | 2 |

A pause at 81% took 118 to 259 ms on three seeds. Silence takes about 65 ms, the resends queue behind a full link, and until the verdict the copies
that the paused broker took fall on few links. `RecoveryTest` with 48 brokers and system writes charged holds at 76%, with a longest wait of 434 ms, and **falls behind
at 85%**, with or without more far brokers, a steeper choice or other steps. It was not run to its end with 968 brokers.

**Short queues cost a real disk its peak.** On five nodes of one quiet machine, the main job's peak fell from 966, 983 and 869 thousand a second to 824, 799 and 755, with half as many
syncs again. At 400,000/s nothing changed. So a fast lane now keeps up to 60 ms queued, which gives up most of the gain for quiet publishers when fast disks are overloaded.

## The client's loop

A single message cost a wake-up of the loop and a write of its own. While calls come quickly, the loop now collects them every eighth of a round trip.
With [170](170-as-few-writers-as-the-load-needs.md), the benchmark's process went from 5.5, 6.4 and 6.0 cores to 4.0, 3.9 and 4.2 at 100,000 single messages a second, its
generator, reader and checker included. The two were not measured apart.
