# Where does the time of hundreds of groups go, and how little could it be?

**The problem.** [Stripes](stripes.md#the-result) missed their targets for cost. We had blamed frames, but had neither counted them nor measured the least that they can cost.

All figures are from virtual machines with 32 cores and JDK 25, with five nodes on tmpfs. Cost is CPU seconds for a delivered GB, as servers + clients. No run had a violation.
The host often kept the machine waiting for processors, which raises both costs and tails. [A patch](alternatives/read-probe.patch) for baa5bdc0 has the switches and the profiling.

## The limit

A reader with a thread of its own that gets each message within 20 ms is woken about 100 times a second. [A program with no library](alternatives/frame-roofline.c) does only that, over the loopback.

| Bytes in a frame | 100 | 6,500 | 32,000 | 64,000 | 83,000 |
| --- | --- | --- | --- | --- | --- |
| Sender + receiver, µs | 24 + 28 | 25 + 31 | 31 + 38 | 37 + 48 | 49 + 51 |

That is one run, on a busy host. **An empty frame costs three quarters of one with 32 KB,** because waking an idle virtual processor is dear for both sides. So every heartbeat and echo counts.
The limit below is 100 such frames a second for each reader. It leaves out gathering, selecting, commits, checksums and the benchmark's own check of each byte.

## The result

[A later page](fewer-wake-ups-for-readers.md#the-result) has newer figures.

`bench/readers 'many-topics prime=8 warmup=4 seconds=5' 'full prime=8 seconds=5'`, three runs of each release in turn. The first pair and 0.5's second run had a busy host.
**The new code still had the rarer echoes, which were taken back afterwards.** They saved about 7%.

| Load | c8f3c50e: cost | Delivery p99, ms | Now: cost | p99 | Ratio of medians | Target | The limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `full` | 2.5 + 3.6, 2.1 + 3.3, 2.2 + 3.4 | 89, 23, 26 | 1.9 + 2.0, 1.4 + 1.5, 1.3 + 1.6 | 31, 18, 18 | 0.51 | 0.35. **Missed** | 0.6 + 0.6 |
| `many-topics` | 35 + 28, 31 + 28, 22 + 23 | 52, 23, 15 | 36 + 20, 28 + 15, 34 + 16 | 26, 16, 18 | 0.86 | 1. **Not shown:** the one pair on a quiet host has 1.10 | 3.9 + 4.8 |

These are of 298e08bb, with the usual echoes, and with `prime=8 seconds=4`. `members` ran three times in turn at 50,000/s, and `by-topic` once at 200,000/s.

| Load | c8f3c50e: cost | Delivery p99, ms | Now: cost | p99 | Ratio of medians | Target | The limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `members` | 6.2 + 4.9, 5.1 + 4.5, 5.5 + 5.5 | 3,963, 4,649, 2,045 | 3.7 + 4.1, 3.1 + 3.8, 2.9 + 3.6 | 22, 29, 21 | 0.63 | 0.35. **Missed** | 1.0 + 1.2 |
| `by-topic` | 6.0 + 6.6 | 33 | 5.9 + 4.6 | 29 | 0.83 | 0.45. **Missed** | 1.0 + 1.2 |

## Where it goes

These are parts of the CPU time, from async-profiler's `cpu` event, with a rest of 12.5 ms and before the heartbeats were mended. The servers' include what publishing takes: 1.0 of 4.2 cores, 2.3 of 8.0, and 4.9 of 10.4.

| Percent of the servers | `full` | `members` | `by-topic` |
| --- | --- | --- | --- |
| Sending to readers | 43 | 32 | 15 |
| Of that, the kernel waking them | 11 | 12 | 6 |
| Selecting and framing | 5 | 11 | 10 |
| Heads | 5 | 8 | 10 |
| The index, and pushes to heads | 5 | 9 | 11 |
| The root, and passing on commits and heartbeats | 20 | 17 | 15 |
| Taking and storing batches | 7 | 11 | 25 |

| Percent of the readers' clients | `full` | `members` | `by-topic` |
| --- | --- | --- | --- |
| Sleeping and waking for frames | 20 | 28 | 24 |
| Receiving in the kernel | 18 | 12 | 13 |
| Cutting and checking frames | 15 | 16 | 11 |
| Delivering, with the benchmark's checks | 17 | 15 | 23 |
| The loop's own thread, mostly for commits | 14 | 12 | 12 |

A message's time is its acknowledgement's, half a rest, and about 2 ms. The slowest wait a whole rest. Under `full`, the median is 2.6 ms to the acknowledgement and 9.0 to the reader, and the p99s are 8.5 and 18.

## What each change gains

Switches in one cluster, with one step of 5 s each. Later steps have warmer code, so differences under a tenth are not shown.

| Longest rest, ms | `members`: cost | p99, ms | `by-topic`: cost | `full`: cost | p99 |
| --- | --- | --- | --- | --- | --- |
| 6.25 | 4.6 + 5.3 | 26 | 6.9 + 5.4 | | |
| 12.5 | 3.8 + 4.3 | 23 | 6.0 + 4.4 | 1.5 + 1.7 | 22 |
| 25, of which `full` uses 18 | | | | 1.3 + 1.9 | 34 |
| 12.5, with a tenth of the echoes and a fifth of the members' heartbeats | 3.1 + 3.4 | 21 | | | |
| And a twentieth of the commits | 2.9 + 3.3 | 21 | | 1.1 + 1.5 | 21 |

| Change | What it gains |
| --- | --- |
| The longest rest is 10 ms, and was 6.25 | 100 frames a second for 160. At 12.5 ms no p99 was under 20. Frames of 128 KB and more arrive in several wake-ups, so a longer rest saves `full` nothing |
| No heartbeats to a busy subscriber | 11 frames a second. A comparison was always true, so each got ten although its frames showed that the server lived. The count of wake-ups, 112 a second for 80 frames, gave it away |
| One timer for a loop's heartbeats | Ten wake-ups a second at the server, for each reader |
| One checksum for each selection, and not for each frame | 5% of the servers in a profile of `full` |
| A batch that the directory shows to be wanted whole is not looked into | At most the 4% that this took in a profile of `by-topic` |
| Members of several topics meet by slots alone, and a stripe is narrowed after a second, not three | With the first alone, `many-topics` sent 1.71 bytes for each one delivered, where it had sent 2.02. With both it sent 1.18, 1.34 and 1.71. The least is 1.2, and the rest is not traced |
| Late readers yield at 1.25 times the usual peak delay, not 1.4 | At 1.4 they gained 4.6 s a second, and the others' p99s rose 1.63 and 1.53 times. At 1.2 that was 3.3, 1.02 and 1.00, from 40 s behind. The margin between them [was run later](fewer-wake-ups-for-readers.md#late-readers-with-a-whole-machine) |

**What failed.** Echoes three times as far apart, while all were quick, saved nine frames a second each way. But a server with a slow processor was then not always left within a second, and `SlowSourceTest` failed, so that was taken back.
To save them, the frames themselves would have to show the delay.

**Wrong guesses.** We expected halving the frames to halve the cost. It took off a fifth. And members had many sockets because of the echoes to other servers, not because they had many heads: each has one.

## What stands in the way

The servers' target of 0.5 for `full` lies below the limit of 0.6 on this machine. The rest of the gap has no large part. None of these was built, and the gains are estimates from the profiles of `members`.

| Idea | Of the whole cost | Why not yet |
| --- | --- | --- |
| Frames show a server's delay, in place of echoes | 7% | A new field in each frame, and a new judgement of slow servers |
| The thread that polls also sends its commits | 5% | A commit's callbacks must not run in a poll, and whoever waits for one must get the loop back |
| A commit serves as a heartbeat | 3% | New requests on both legs |
| A head sleeps through its rest, and then reads all its sockets | 3% | Entries that are read before their pushes cause fetches |
| One selection for all four loops | 3% | They would wait for each other |
| One frame for each connection and tick | None | A turn already writes to each connection once, and these readers have a connection each |
| Resting until frames are large | A fifth at low rates | It doubles the wait just when processors are idle |

**The rates are not shown.** `members` carried 150,000/s for 2.2 + 2.3 and 1.7 + 2.0, but at a p99 of 154 ms both times. Acknowledgements had 86 and 127 ms then, with over 20 cores busy. A cluster that had been primed for only 10 s fell 6 s behind first.
`by-topic` carried 400,000/s in one step of three, at 242 ms, where acknowledgements took 86 ms with no reader at all.

## Failures

One run each, at 20,000/s. The target is that other groups stall for under 300 ms. A killed process resets its connections, so a machine that falls silent is not covered.

| Load | The others' longest stall, ms | Their delivery p99, ms |
| --- | --- | --- |
| `crash`: a member dies each second, and its group falls up to 5.6 s behind | 35 | 29 |
| `relay-fails` | 56 | 35 |
| `broker-fails` | 39 | 17 |

The product simulation's readers do go through heads. In each of its 14 usual seeds, those sent them between 0.27 and 2.5 MB.
