# How does a reader put the order back together quickly?

## 35. Putting the order back together in the reader

**Problem.** Consecutive positions lie in different segments on different brokers, and a batch may be 150 bytes or a
megabyte. One socket moves about 2 GB/s, and one request for each tiny batch would be far too slow.

**Choice.** The reader cuts the index into windows, sorts each by segment and offset, and fetches neighbours as one range,
across small gaps. A window is fetched and checked whole on one loop, and several loops take turns. Dividing by segment
instead would need fewer connections, but makes every window wait for every loop. That was not built, and nor was pushing
bytes ahead of their order.

All figures below are from tmpfs, on a 32-core machine that other builds and benchmarks kept at a load average of 40 to 95.
They are single runs, and show directions, not capacity.

### What went wrong

**300 readers in one process collapsed.** `bench/main-job --rate 30000 --readers 300 --read group` at 58f5e0c, with 12 client
threads, delivered 0.24 GB/s while the client's loops spent half their time in `recv`. Each reader could have its whole buffer on its way, so
fetches queued for seconds, and the fetcher's profile showed it asking other replicas for them. 3849da9 bounds what all
readers together have one loop fetch, and lets each keep one window, so that nobody waits behind a stuck reader. The same
command then gave 0.45 GB/s, so that was not the whole cause. With 8 s of warm-up instead of 4, at ece7c4c and a rate of 20,000, the
rate climbed second by second to 5.3 GB/s and was still rising. The rest looks like compilation and first-touched memory on a
starved machine, but that was not shown.

**A replay was bound by its window.** A loop that replays 3.3 GB of 1 KiB messages through `poll(timeout, handler)`, with
four client threads:

| `bufferBytes` | GB/s, last passes | Client CPU s/GB |
| --- | --- | --- |
| 32 MiB | 1.6 to 3.1 | 0.8 to 1.4 |
| 64 MiB | 2.1 to 2.6, and 4.7 to 5.0 two minutes later | 0.55 to 1.1 |
| 128 MiB | 4.0 to 4.8 | 0.8 to 0.9 |

The default became 64 MiB. The cost is that much memory for each reader whose application is slow.

**Tiny batches paid for views.** Replaying 4.8 M batches of one 100-byte message, 15% of the reading thread went into making
a `ByteBuffer` view whenever the next batch lay in another range, which is nearly always. Views are now kept for each range
of a chunk. The replay runs at 2.6 to 2.8 M batches/s. At the tail, in a client whose loops were saturated by 40,000
publishers, the reader fell behind: 217,000/s of 376,000/s. That is not solved.

**A silent node was found twice.** In the simulator, cutting one node off from a reader stalled it for 579 ms: the reader
left the node as an index server, and then waited for it again as a replica. It now waits 150 ms instead of 250, and tells its
fetchers whom it left.

**Small frames held large buffers.** The transport hands out small frames as slices of 256 KiB slabs, so a stuck reader with
thousands of tiny chunks could hold gigabytes. This was found by reading, not measured. Frames under 32 KiB are now copied.

### Seeking

From `seek` to the first message, at 200 random positions among 50-byte messages, f = 1, at ece7c4c: p50 20 ms in a log of a
million, and 14 ms in one of 100 million, by when the code was warmer. A cold replay from disk was not measured.

## 39. Tail reads: index first, or bytes first

**Problem.** Delivery p99 trailed ack p99 by 5 to 13 ms at high rates, and the aim is 5. A reader learnt a batch's place
when it was ordered, and only then fetched it. So a round trip, two thread hops on each of five brokers and the transfer all
came after the acknowledgement, and a window waits for the slowest of its fetches.

**The other way.** A broker sends readers the same buffers that it sends to its replicas. They wait in the reader until the
index names them. The order still comes only from the index, and what is missing is fetched.

### First try

A prototype sent from the broker's own lane and kept one table entry for each record. One cluster on tmpfs, 16 cores, with
the reader's side switched on and off in turn: `weft bench --warmup 5 --seconds 4` with the flags below. Builds were running on
the same cores, which makes every hop dearer and so flatters pushing. Times are p50 / p99 in ms, and every run is listed.

| Load | Way | Ack | Delivery | Cores, servers + client |
| --- | --- | --- | --- | --- |
| `--rate 500000` | Fetch | 4.7 / 15.1, 4.6 / 12.3, 4.1 / 18.4 | 6.8 / 25.5, 6.6 / 36.8, 5.5 / 32.3 | 9.8 + 2.1, 9.5 + 2.3, 9.1 + 2.3 |
| | Push | 5.6 / 20.4, 4.9 / 18.3 | 6.2 / 21.0, 5.3 / 18.4 | 8.6 + 2.3, 9.5 + 2.4 |
| `--rate 250000 --readers 5 --read group` | Fetch | 4.8 / 15.4, 13.8 / 35.6 | 6.4 / 21.1, 20.2 / 50.0 | 7.9 + 3.0, 6.0 + 2.4 |
| | Push | 4.6 / 14.9, 10.9 / 27.7 | 4.9 / 15.3, 11.6 / 29.3 | 7.2 + 2.7, 5.8 + 2.4 |

I had expected pushing to save one round trip and to cost processor time, and was ready to file it as the loser. It closed the
gap, at no cost that these runs could show. But the main job's median ack looked most of a millisecond worse, so in the
product (321e58b) the lane only hands a reference to a fetch loop. The reader keeps runs of records, not single ones.

### As built

At 09c3169, on a 32-core machine of its own, on tmpfs, one run each. `push.readers=0` is fetching alone.

| Load | Way | Ack | Delivery | Gap at p99 |
| --- | --- | --- | --- | --- |
| `bench/reads --steps groups`: five groups at 589,000/s, half of that run's peak | Fetch | 6.4 / 33.8 | 9.4 / 52.9 | 19.1 |
| The same at 513,000/s | Push | 6.7 / 22.6 | 7.2 / 25.0 | 2.4 |
| `bench/main-job --publishers 40000 --size 100 --batch 1 --rate 900000` | Fetch | 14.8 / 99.2 | 24.3 / 156.2 | 57.0 |
| | Push | 11.3 / 36.9 | 15.9 / 46.9 | 10.0 |

The peak with five groups was 6.0 GB/s fetching and 5.2 pushing. The host kept the second run waiting twice as much, so that
may be noise, but it is not shown to be.

**Choice.** Push, for up to eight readers a broker. History, further readers and anything dropped still need fetching, so the
losing design is the product with `push.readers=0`, and [fetch-only.patch](alternatives/fetch-only.patch) takes the rest out.

**Cost.** A pushed byte is copied into the socket, where a fetched one goes by `sendfile`. A reader holds up to half its buffer
more, and has one more connection to each broker. Bytes that are never ordered are sent for nothing. Relays and filtered
readers do not gain, since a stripe is known only by its positions.

## 83. Measuring the read side

Most of the read side had never been timed on a machine of its own. `bench/reads` (d72d3c5) does that. The figures are single
runs on 32 virtual cores and JDK 25, on tmpfs unless they say otherwise, and the two commits ran on different hosts.

| Step | 09c3169 | dc49c00 | Aim |
| --- | --- | --- | --- |
| Loopback TCP, GB/s | 20.6 | 23.0 | |
| 1 and 5 groups, GB/s (ack p99, ms) | 1.6 (149), 5.2 (178) | | |
| 30 groups | 8.7, 42% (127) | 11.8, 51% (101) | 70%: **missed** |
| 300 groups | 9.6, 47% (103) | 13.5, 59% (67) | 70%: **missed** |
| Five groups at half: ack and delivery p99, ms | 22.6, 25.0 | | Within 5 |
| Replay from memory, and through two relays, GB/s | 4.0, 1.4 | 3.4, 1.9 | 2 |
| Cold replay, on disk | 1.9 GB/s, 85% of `fio` | | 70% |
| 20 s behind, on disk | The load failed | Caught up in 0.9 s at 73,000/s. Ack p99 25, then 75 ms | At most double: **missed** |
| Bytes for 1 of 100 topics, and 2 of 256 slots | 0.96%, 0.84% | 0.95%, 0.83% | About 1% |
| Logs that leave the brokers, for 5 and 300 groups on relays | 1.03, 2.23 | 1.03, 1.03 | Level |
| Seek p50 in 1 M and 100 M messages, on disk, ms | 9.5, 12.9 | | About the same |

### Many groups

With 300 groups, the servers and the client took 27 cores, or 2.0 CPU s/GB. Plain TCP has at most 1.4. In a profile of the
client with 30 groups, 39% was `recv`, 15% the benchmark's check of every byte, 5% the CRC and about 5% parsing. The nodes also
spend about four cores whatever the rate. So 70% needs every core busy and nearly nothing else.

| Attempt | Result |
| --- | --- |
| 12 client loops for 6, on 16 shared cores | 3.4 to 5.2 GB/s with 30 groups. The benchmark's limit was the first bound, and is now three quarters of the cores |
| Four fetch loops a lane, for one | Kept, and not timed alone. `sendfile` cost about 0.7 CPU s/GB, so five threads could not have passed 7 GB/s |
| Pooled chunks of 64 MiB, against page faults (`-Dio.netty.allocator.maxOrder=13`) | 5.1 GB/s against 5.2, and with 300 groups 3.2 against 5.9, on those shared cores |
| Windows of 512 KiB and 2 MiB in flight a loop, to stay in the cache | Worse: 43% and 50%, against 51% and 59% |
| ext4 for tmpfs | 46% and 62%: no clear change |

Sharing one fetch among the groups of a process would pass the aim, but only because the benchmark keeps them in one. It was not built.

### Overloaded relays sent their readers to the brokers

With 300 groups the brokers sent 2.23 logs, and delivery p99 was 3.9 s. Logging why servers were avoided showed mostly "slow".
Under overload each relay holds up the other in turn, so a loop's readers soon avoided both and went to the spares, which are the
brokers. A reader now leaves a slow server only for another in its ring (8ed0401), and the next run had 1.03 and 31 ms. That run
did not fall behind at all, so it does not show the rule at work. Relays that fall silent still send readers to the brokers.

### One reader through relays

Timing each stripe showed pulls opening five at a time, and up to 18 ms between a fill's end and the reader having it. I guessed that
whole stripes were too coarse, but stripes of 1,024 and fills of 2 MiB both left it at 1.1 to 1.3 GB/s. The loop for a pull was
chosen when a stripe *ended*, so pulls that opened together shared one loop, ended together and opened together again. Each now takes
the next loop (8ed0401). Old and new clients in turn on a busy machine gave 1.5 and 1.3 against 1.6 and 1.5. **It is still about half of
a direct replay.** A relayed byte is copied four times and a direct one once, and the relays took about 2 CPU s/GB.

### Left open

- **Catching up** has one poor run. The first method took half of a small cluster's peak, 419,000/s, to a fresh cluster with more
  retention, which left messages unacknowledged. The step now measures the peak on the same cluster, after 40 GB have been
  written. That peak was only 146,000/s, for a reason that was not found. The catch-up took so little time that its p99 comes from
  two or three seconds, which include the start of the reader's JVM.
- **Four filtered readers with no limit on the rate** (`bench/main-job --topics 4 --read-topics 1 --readers 4`, at 1883d47) got 906,000
  of 938,000 a second, were 1.9 s behind, and lost some to retention. Such a run does not wait for filtered readers.

## 96. Many groups and tiny batches: pacing, windows and names

Runs are on tmpfs, on 32-vCPU machines of their own, with five nodes and JDK 25. Compare only within a table.

**Problem.** At 0098191, 30 and 300 groups got 51% and 60% of loopback TCP, against an aim of 70%, and tiny batches 1.75 M/s against 2.

### Where 30 groups' time goes

| Threads | Share of the machine | Largest parts |
| --- | --- | --- |
| The nodes' fetch loops | 29% | 10 in timers and their interrupts |
| The client's loops | 26% | 8.5 in the copy from the socket, and about 4 in the checksum |
| The benchmark's readers and publishers | 13% | Checking every byte |
| Idle | 17% | |

These kernels default to BBR, which paces with a timer. `sendfile` is quicker than the pace, so many packets arm one, and in a
virtual machine that is dear. With Reno on Weft's sockets (and the next table's first two changes) the fetch loops took 0.39 cores for each GB/s, down
from 0.76. The main job's peak was 2.45 to 2.61 M/s against 2.32 to 2.37, on two clusters in turn.

**Not adopted.** Choosing Reno for loopback sockets would raise Weft's figures and nobody else's. With Reno for the whole machine, plain
TCP moved 37.8 GB/s, where BBR gives about 22, and 30 groups 13.6. So against an equal baseline the share *falls*, to 36%. It would also do nothing between
machines, or under CUBIC, and would tilt the comparison with Kafka.

### Attempts

Each variant was switched every 2 s within one loaded cluster. Million deliveries a second, as the median and range of eight seconds.

| Variant | 30 groups | 300 groups |
| --- | --- | --- |
| None | 12.25 (9.88 to 13.48) | 15.28 (14.28 to 16.35) |
| `TCP_CORK` around a flush with file ranges | 12.35 (10.94 to 13.00) | 16.00 (15.23 to 16.80) |
| `SO_RCVLOWAT` at the rest of a large frame, up to 256 KiB | 12.61 (10.84 to 14.14) | |
| Both, as in the next four | 12.72 (11.73 to 13.33) | 15.29 (13.27 to 16.75) |
| 128 writes in a flush, for 16 | 12.63 (11.50 to 13.03) | |
| That mark up to 1 MiB | 12.65 (11.57 to 13.30) | |
| 2 MiB in flight for a loop, for 8 | 11.27 (10.36 to 12.03) | 15.32 (14.66 to 16.05) |
| **Windows of 6 MiB, for 2** | 13.41 (12.35 to 14.18) | 14.95 (11.70 to 16.76) |

On a busier host, windows of 2, 3 and 8 MiB gave 9.74, 10.58 and 11.05, and 24 MiB in flight gave 9.87. The low-water mark left the
main job's peak at 2.38 M/s against 2.35.

**Wrong guesses.** Half of the packets were a frame's header or a range's last bytes, so I expected corking to halve the timers. They
stayed at 14% of the machine. Huge pages for the benchmark's process did nothing for the peak or for tiny batches. With them and 128 writes in a flush, 30 groups
fell from 13.3 to 9.0 GB/s, in single runs.

### Tiny batches

The one reader's thread was 86% busy, and the closed loop waits for it. Its largest part was opening a batch, which read the topic's
name byte by byte, twice. A trial that compared it as one word gave 1.84 M/s (1.78 to 1.92) against 1.68 (1.51 to 1.75), switched as above.
A larger young generation and the parallel collector cut the benchmark's pauses by half or more, for 1.85 to 1.87 M/s against 1.71 to 1.83 in single runs. They
need 4 GiB of heap, and were left.

### Kept

Windows of up to 8 MiB, and names looked up by the word. Three rounds in turn against their parent, 49be407, in order:

| | Before | After |
| --- | --- | --- |
| 30 groups, GB/s | 11.3, 12.0, 12.0 | 12.9, 13.1, 14.7 |
| Tiny batches, M/s | 1.62, 1.80, 1.90 | 1.92, 1.94, 2.15 |
| One reader's replay, GB/s, median of four passes | 4.9, 4.1, 5.5 | 4.7, 4.6, 5.0 |
| Waited for the host, s in 100 | 120, 54, 57 | 55, 45, 3 |

Only the second round had a like host, and both gains there are about 8%.

### Catching up

The first valid run, with `--behind-retention 17500`: at 1,183,000/s, half of the peak, a reader 20 s behind read 38.8 GB in 12 s, and the ack p99
went from 7.4 to 23.9 ms. That **misses** the aim of at most twice. Three more followed on one cluster at 13f34ad, at 1,029,000/s, on a host that
kept the CPUs waiting 653 s in 249:

| The reader's process | Caught up in, s | Ack p99 before and meanwhile, ms |
| --- | --- | --- |
| As it is | 10.3 | 18.9, 20.2 |
| At the lowest priority | 14.0 | 8.0, 16.4 |
| On three cores | 22.4, which outlasted the load | 6.4, 8.1 |

So the harm seems to follow the replay's speed, which nothing limits, on a machine whose cores it shares with the publishers. A limit
was not built.

## 181. Leaving a slow relay or index server

**The problem.** A reader left an index server only when it was silent, so 30 ms on that link stayed in every delivery. It left
a relay after a second of blocking, and came back after 5 s whatever had changed.

**Choice.** Echoes, compared with another server's. A slow client slows both, and so
accuses nobody. Following two index servers at once would measure the whole path, but doubles the entries. It was not built.

`SlowSourceTest` asks that the delivery p99 be within 1.5 times its usual from one second after the fault, for four seconds.

| Fault, in the simulator | Index server | Relay |
| --- | --- | --- |
| 30 ms of delay | Holds | Holds |
| A processor that runs 10 ms in 50 | Holds | Holds |
| A capped link | Holds | Holds |
| 2% loss | Holds | **Missed**: stalls of 150 ms go on. Too few echoes are lost to tell |

### What went wrong

| Attempt | Result |
| --- | --- |
| Only readers probe | The p99 stayed at 133 ms. The other relays still pulled their stripes through the slow one |
| Each of a relay's loops probes for itself, and avoids it for new pulls | Each loop met the fault anew, and pulls of future stripes were open already. Now one loop probes, and all fail their pulls |
| Echoes in place of `Laggard` | `ManyRelaysTest` counted 1,745 frames a second against its bound of 1,600. Its relays are slow only at fetching, which an echo does not see. Both rules stay. That count is noisy: with both it was 1,630 on one commit and 1,357 on a later one |
| Echoes to relays on the data connection | They wait behind the reader's own stripe, so on a full link the relay at work always seems slow. This was reasoned, after a run on separate machines loaded two relays three to one. They now have their own connection |
| Forgetting a relay that has left the plan | A capped relay stalled its readers for 1.2 s: it left the plan while they still had pulls there |
| Probing a suspect every 50 to 100 ms | With the connection of its own, `FeedTest`'s slow relay stalled a reader for 533 ms, against a bound of 500. An undecided suspect is now probed twice as often |
| Moving only the entries | Stalls of 30 to 40 ms remained. Questions about places still went to the starved server, which answered just within their 40 ms |

## 293. A lost wake-up, and a starved repair

The audit of 61151253 failed four of its eight runs as stuck. Nothing was lost. Both causes were unreleased.

**Readers behind a relay stood still on an idle log, with no error.** To save wake-ups, an assembler let a small window's release wait for its next cut, unless memory was half spent.
But spare memory is refused when the *next* window would pass the half. A range that had all its entries then never cut again, and it did not count as stalled either. We first suspected the share for
reads from the disk and the index's cache, since the readers stopped at the same position and a restart cured it. A heap dump of the relay showed 18 assemblers, each with a window that had not started.
A release now wakes it whenever something is uncut. `MemorySharesTest.aRelayThatIsRefused...` fails without that. It did so only once the stripes were shorter than the log.

**Repair made no progress under load.** Fetches of up to 128 KiB are served whatever the budget says, and were charged to it. Enough readers thus kept it in debt for good, and longer fetches never had a turn.
Repair's steps had grown past that size when its floor was raised. Such short fetches are no longer charged, and a repair's fetches, which are paced where the copy is made, pass the queue.
This was found by reading, and only the audit tests it.

**Not fixed.** A new test starved all of four relays a little and asked that none of eight subscribers move. It passed when it was written, and one subscriber moves on the later code. It is not in the suite.

## 342. A reader that is behind many brokers

**Problem.** On 115 brokers, the readers of one client fell behind and never caught up, though its machine was 65% busy and its link had three times what they needed
([260](many-machines.md#4-m-messages-a-second)). Their lag grew by 0.13 to 0.27 s each second, so they read 62 to 74 MB/s of the 85 that they needed.

**Cause.** At the tail the bytes are pushed, and no round trip limits them. A reader that is behind fetches in windows of 8 MiB, and a loop takes no more once it has 8 MiB under way. A window counted in full until
its last fetch ended, and a client with four cores has one loop. So it read one or two windows in the time that the slowest of 115 loaded brokers took to answer, which is over 100 ms. Any client that stumbled once would have stayed behind.
This was worked out from the code and the lag's slope.

**Fix.** A window counts for what is still to come. The reader's buffer of 64 MiB is now the bound.

`OverloadedReadersTest.aClientWithOneLoopReadsOnWhileAFewFetchesAreLate`, simulated, has one loop, 12 brokers, and one answer in 20 late by 80 ms. It read 181 MB/s before and reads 327.

A larger limit for each loop would do the same here, but 24 MiB in flight was [slower on one machine](reading-the-log.md), where nothing is late.

### That was not enough

On 96 brokers with that fix, a stall of 1.4 s put readers behind again, and this time most of them ([344](many-machines.md#344-the-large-runs-again)). The worst lag grew by 0.33 s each second.

A broker holds fetches of old batches to a budget, whose floor was half of what it appends. That is 1.5 times the tail's rate if it takes a third of what it stores from publishers, since readers fetch from the broker that took a batch.
But publishers favour quick brokers. Seven of the 96 took over half, and one 83%. At its floor that one served 60% of what was published through it, and a reader needs every broker. That predicts a lag that grows by 0.4 s each second.
It may have been a cause on 115 brokers too.

The floor is now at least 1.5 times what the broker takes from publishers (215c746c). In `BackgroundBudgetTest`, with 80 MB/s taken of 100 stored, readers got 51 MB/s before and get over 100. An even cluster's floor is as it was.
**This has not been run on separate machines.**

## 362. A relay that loses packets

**Problem.** Readers stayed with a relay that lost 2% of its packets. A loss with no packet behind it waits 200 ms for TCP's timeout, and
holds up the reader's whole order. A reader sends ten echoes a second, of which one in 25 is lost, so it seldom saw that.

`SlowSourceTest` asks that the delivery p99 from 1 s to 5 s after the fault be within 1.5 times its usual 13 ms. It ran on seeds 1 to 30.

| Design | Seeds that pass | Cost |
| --- | --- | --- |
| A reader sends 150 echoes in a row once a relay has held it up ([patch](alternatives/loss-test-by-readers.patch)) | 17. The others had a p99 of 32 to 162 ms | Little while all is well |
| Every reader sends a hundred echoes a second to every relay | Not built | 30,000 a second at each relay, for 300 readers |
| The relay sends a hundred a second to each of three nodes, and refuses its readers' echoes if two are late | 30 | 300 echoes a second for a relay that has readers, however many |

The first needs a stall before it looks, and the first stall can come after any time. The third was chosen. It needs two late peers, so that one
peer's pause or loss does not count. A wrong verdict moves readers for a few seconds, and they still leave at most a third of a ring.

Brokers that stand in for relays do not test themselves. A subscription is one steady stream, in which the next packet reveals a loss, and
`SubscriptionTest` has that case.

## Rare cases of the reader's calls, as of 0.6

- With `until`, a member first reads the keys that are on their way to it, and a standby waits until its group has committed that far. A finished member keeps its keys until it is closed, and is given more only if all members have finished.
- A poll that follows `position()` or `hasCaughtUp` also returns, perhaps empty, on reaching the end that `bounds()` last gave its `Weft`. So catching up does not wait if the last messages are of other topics.
- A time after the last message stands for the end.
- A program may act on messages before it stores its next bookmark. So even one from before the first poll is told of tombstones that have been dropped since.
- A seek accepts a loss only for the slots that the reader has then.
