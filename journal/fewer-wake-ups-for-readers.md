# What else wakes a reader, and can it stop?

**The problem.** [The costs of reading missed their targets](where-reading-time-goes.md), and no single part of the profile was large. So we counted wake-ups.
A member that got about 100 frames a second woke 165 times on a busy machine. Half of its client's time was in system calls, and a quarter in going to sleep and waking alone.

| For each reader and second | The least | Before | Now |
| --- | --- | --- | --- |
| Frames, each with a write, a wake-up, a read and a TCP acknowledgement | 100 | 100 | 100 |
| Echoes, each of which wakes both ends | 0 | 13, and up to 80 after a late one | About 1 |
| Wake-ups for five commits | 5 | About 15 | 5 |
| Answers to heartbeats | 0 | 4 | 4 |
| Looks of the loop's own thread at its [lent loop](cost-of-a-frame.md) | 0 | 10 | 10 |
| Wake-ups as counted under `members`, on the benchmark's machine | 105 | 143 | 126 |

The last row is measured, and the others are from the code. A selected byte is also copied twice in its head, once in each kernel's half, and checksummed three times by its reader. Those checksums take 2% of the client.

## What each change gains

Cost is CPU seconds for a delivered GB, as servers + clients, on 32 cores with JDK 25. These are single steps of 4 s in one cluster, in this order, with [switches](alternatives/read-switches.patch) for 403f5c97e and [their runner](alternatives/read-probe.patch), and without the checker of histories.
**The code is still getting quicker for two minutes,** so compare neighbours, and the first row with the last.

| Step | `members`: cost | Delivery p50 / p99, ms | `by-topic`, 200,000/s: cost | p50 / p99 |
| --- | --- | --- | --- | --- |
| Pulses and quiet commits | 3.10 + 3.52 | 12.4 / 21 | 4.94 + 3.76 | 15.7 / 27 |
| Neither | 3.21 + 3.78 | 12.4 / 21 | 5.21 + 4.14 | 15.9 / 26 |
| Pulses alone | 2.81 + 3.49 | 12.1 / 21 | | |
| Both | 2.51 + 3.05 | 11.9 / 20 | 5.16 + 3.95 | 16.1 / 28 |
| Both, and equal filters on one loop | 2.13 + 2.94 | 12.0 / 20 | 4.88 + 3.98 | 16.6 / 26 |
| Both, and a head that sleeps for 7.5 ms of its rest | 2.24 + 3.09 | 13.2 / 24 | 4.69 + 3.88 | 19.5 / 33 |
| Both, and pushes that rest for 3 ms | 2.30 + 2.91 | 9.1 / 16 | 5.33 + 3.92 | 12.5 / 21 |
| Both | 2.31 + 2.93 | 11.8 / 20 | 5.01 + 3.83 | 15.6 / 27 |

| Change | What it gains | Verdict |
| --- | --- | --- |
| **Pulses.** A crowded loop puts its clock before some frames, while its own timers are on time. A reader whose pulses come as quickly as ever skips the echo | Up to 10% of `members`, and 5% of `full` (1.28 + 1.59 to 1.19 + 1.53). `many-topics` went from 30 + 15 to 19 + 12. All include warmer code | Kept. Echoes still judge, so a crowd leaves a slow relay within a second under all four faults of `SlowSourceTest` |
| **Quiet commits.** The thread that polls sends a commit, and its next poll reads the answer | With pulses, the loops' own threads went from 0.89 cores to 0.33. Some of that moves to the poller. About 4% | Kept, for applications that have never waited for a commit. Anybody else would wait for the next poll |
| **Pushes no longer rest for [a stale ping](bugs/reading/stale-ping-holds-pushes.md)** | 3 ms of the median, and 3 to 6 of the p99. It costs `by-topic` about 5% | Kept |
| Equal filters on one loop of their head, which then selects once and not up to four times | 2 to 4% | Lost. One loop would send to a whole crowd, unless advice could spread it and move it |
| A head that sleeps, and then reads all its sockets | 0 to 3%, and its wake-ups fall by three quarters | Lost. The work comes just before the seal, and adds 1.4 to 4 ms |
| A twentieth of the commits, as a bound | 10% of `full`, before quiet commits | Commits that may wait for the next epoch would get about half of that. Not built |

**Wrong guesses.** We set out to hold pushes back longer, and found that they were held far too long already. We also expected commits to multiply the root's rounds, but those are paced to 500 a second, which `members` and `by-topic` reach with no reader.

