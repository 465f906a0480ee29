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

## The result

Three runs in turn with c8f3c50e, on 32 cores with JDK 25, in the order in which they ran. No finished load had a violation. **Every target for cost is missed.**
The first three rows are of 2dbc380ba, with `bench/readers 'members rate=50000,150000 prime=16 warmup=4 seconds=4' 'full prime=10 warmup=3 seconds=4'`. The host was busy in the first two rounds.

| Load | 0.5: cost | Delivery p99, ms | Now: cost | p99 | Ratio of medians | Target | The limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `full` | 2.6 + 4.0, 2.3 + 3.7, 2.2 + 3.6 | 40, 29, 34 | 1.5 + 1.6, 1.4 + 1.6, 1.3 + 1.5 | 18, 17, 18 | 0.50 | 0.35 | 0.6 + 0.6 |
| `members`, 50,000/s | 6.5 + 5.1, 5.0 + 5.8, 5.8 + 6.1 | 4,919, 2,282, 4,215 | 3.3 + 3.7, 3.6 + 4.0, 3.3 + 3.6 | 18, 22, 18 | 0.60 | 0.35 | 1.0 + 1.2 |
| `members`, 150,000/s | Not run | | 1.7 + 1.9, 2.7 + 2.4, 1.7 + 2.1 | 340, 4,104, 20.1 | | A p99 of 20 | |
| `by-topic`, 200,000/s | Carried 130,000, 4.7 + 5.4, 4.4 + 5.1 | 4,403, 77, 93 | 4.9 + 3.7, 5.5 + 3.7, 5.6 + 3.8 | 77, 37, 37 | 0.93 | 0.45 | 1.0 + 1.2 |

The second run at 150,000/s carried 145,000, and its readers had not all caught up when it ended.
`by-topic` and the loads below are of 7f91675a8. **To save time, three clusters ran side by side,** each with its own cores and loopback, so they disturbed each other. The host all but stopped 0.5's first run, which the ratios leave out.

| Load | Cores | 0.5 | Now | Target |
| --- | --- | --- | --- | --- |
| `by-topic rate=200000 prime=12 warmup=4 seconds=4` | 20 | Above | | |
| `late prime=12 warmup=24 seconds=10`: seconds gained in each | 8 | -1.0, -0.7, -0.1 | -0.4, 0.1, 0.8 | 3. **Missed** |
| The others' delivery p99 meanwhile, against the usual | | 1.5, 1.4, 2.2 | 8.6, 2.5, 2.3 | 1.5. **Missed** |
| `compressed rate=20000 prime=12 warmup=2 seconds=4`: bytes sent for each | 8 | 0.28, 0.29 | 0.29, 0.30, 0.31 | 1.2 times. Met |
| Its cost, and its median in ms | | 3.9, 4.1; 2.8, 3.3 | 3.1, 3.2, 2.8; 6.3, 6.3, 5.5 | |
| `one rate=6400 prime=60 warmup=4 seconds=12`: median delivery, ms | 4 | 2.3, 2.8 | 2.9, 3.0, 2.6 | Within 0.3. **Not shown** |
| Of that, after the acknowledgement | | 0.3, 0.4 | 0.3, 0.4, 0.3 | |

Late readers do far better [with a whole machine](#late-readers-with-a-whole-machine).
The cost of one reader was lost in the noise at that rate. The time ran out before `many-topics` in all six runs. `by-topic` at 400,000/s, and Kafka's consumers beside 0.5, were not run again.

**So the ratios have hardly moved,** from 0.51, 0.63 and 0.83 on other hosts. Pushes that are on time cost some of what fewer wake-ups save. The p99 of `members` is 18 to 22 ms, and was 21 to 29.

## Late readers with a whole machine

Had these changes slowed them? `bench/readers 'late seconds=16'` ran three times in turn on 32 otherwise idle cores, with JDK 25. Ten of 30 groups start a minute late, at 20,000/s.
No run had a violation. The host was busy only in the first. We did not check how much came from the page cache.

| | Before, 62256c86b | After, 7e7140da9 | Target |
| --- | --- | --- | --- |
| Seconds gained in each, timed to a whole second | 4.6, 4.6, 5.0 | 4.6, 4.6, 4.3 | 3. Met |
| The others' ack p99, usual to meanwhile, ms | 6.5 to 11.3, 6.3 to 8.6, 5.9 to 8.7 | 6.4 to 10.7, 6.7 to 9.2, 5.9 to 9.1 | |
| As a ratio | 1.74, 1.37, 1.47 | 1.67, 1.37, 1.54 | 1.5. **Missed** in two runs |
| Their delivery p99 | 8.4 to 13.0, 8.0 to 10.3, 7.5 to 10.9 | 7.9 to 13.3, 8.3 to 10.7, 7.4 to 11.1 | |
| As a ratio | 1.55, 1.29, 1.45 | 1.68, 1.29, 1.50 | 1.5. **Missed** in one |

These runs show no regression. So the fall above probably came from the eight shared cores, since late readers yield to delayed publishers. The older code was not run there.

## What stands in the way

| Cause | The measurement |
| --- | --- |
| Frames. A p99 of 20 ms needs 100 a second for each reader | Under `full`, a sending loop takes about 70 µs for each, and a poller 115. A program with no library takes 49 and 51. That floor alone is a fifth of 0.5's cost, and more than the servers' target |
| Cold code | `members` cost 6.6 in its first step, and 5.2 two minutes later. The runs above are first steps. 0.5 was not measured warm |
| Single messages pass through a head one by one | Under `by-topic` heads take 1.0 cores, or 5 µs a message, the index 0.65, and pushes 0.5. Sending and selecting take 2.1. So its servers are dearer than 0.5's, and only its clients are cheaper |
| Commits and heartbeats | The loops that pass them on take 0.4 cores for 4,300 a second |
| Publishing, at the higher rates | The ack p99 alone is 14 to 20 ms under `by-topic` at 200,000/s |

The next thing to try is a block that lies sorted by topic, so that a reader of one topic gets a range of it with no copy and no selecting.
