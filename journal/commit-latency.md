# What does one acknowledgement cost, in time and in cores?

## 12. Where an acknowledgement's time goes at the root

### The problem

At light load p50 was 3.4 ms on disk against a target of about 2.1 ms, and five nodes used 4.4 cores for 2,000 single
messages a second. On one shared disk, each of the five voters' syncs also queues behind the payloads. The design names a
bolder root, which writes epochs straight to segments, for the case that the Raft library is to blame.

### The trace

`perf record -e sched:sched_switch -e sched:sched_waking` on five nodes at 100 messages/s, on tmpfs, at `e4e3715`, on 16
cores of a shared virtual machine. This is one acknowledgement, from the broker's wake-up on.

| At, µs | Step | Thread wake-ups on the way |
| --- | --- | --- |
| 0 | The broker takes the batch, and three replicas write it | Broker, store, disk thread, store, broker |
| 870 | The shard proposes | Shard |
| 1,030 | The leader cuts the entry and sends it four times, which takes it 440 µs | Root |
| 1,310 | Followers decode it (210 to 390 µs), write it and answer | Root, log thread, root |
| 2,160 | The leader has a majority, and applies the entry | Root |
| 2,430 | The shard and the broker answer | Shard, broker |
| 2,780 | The client wakes | Client |

Fourteen wake-ups in a row cost 40 to 130 µs each before the thread runs, and the thread then runs on cold caches. In
async-profiler's profile of the root's threads at 2,000/s, system calls were 41% and the wire codec 26%. All that runs
inside MicroRaft's message handler was 17%, and 11 of those are our state machine.

**So the library is not what stands in the way, and the bolder design was not built.** Writing an epoch to f+1 replicas takes
the same hops as the first row, which cost 870 µs against 1,400 µs for the commit. The rest of that gap is four sends
instead of two, and decoding and applying on followers. It would save perhaps 0.5 ms, for a new sealing protocol.

### What was checked

| Question | Answer |
| --- | --- |
| Does the leader sync beside its followers? | Yes. Its write starts before the first send. A follower's started only after it had applied the entry before, and now starts first |
| Is a sync one write and one flush? | Only while the log fitted its first 4 MiB of zeros. Beyond that, every sync of the first two files grew them. They now grow by up to 256 KiB. The gain was not measured by itself |
| Does an epoch wait out an earlier commit? | Half of one on average, since one entry is in flight. More would not help: a follower's syncs take turns anyway |
| Must every follower sync every entry? | No: see below |

### Syncing on a quorum only

The leader sends each entry at once only to the followers that made the last commit. Both ways ran in one cluster on disk,
switching every 2 s for 24 s, because the machine's speed drifts. It was an early form of `52af483`, and one run. The figures
are means from the nodes' timers.

| | 300,000/s: all | Quorum | 500 single messages/s: all | Quorum |
| --- | --- | --- | --- | --- |
| Raft syncs a second | 1,405 | 1,013 | 2,179 | 1,424 |
| Commit, ms | 3.29 | 3.06 | 1.21 | 1.33 |
| Wait for the order, ms | 7.22 | 6.26 | 2.33 | 2.51 |
| Wait for the payload's syncs, ms | 5.63 | 5.00 | 1.49 | 1.51 |
| Median of each second's p99, ms | 24.9 | 22.7 | 8.3 | 10.1 |

Under load it takes an eighth off both waits. At light load it lost, since it waits for two given followers and not the
quickest two of four. So an entry that follows a lull now goes to all, which leaves light load as it was: **the target of
2.1 ms is still missed.** The costs are that a follower's hiccup adds two usual commits before the others are asked, and
that two voters cannot win an election ([13](failure-detection.md#13-acting-on-suspicion)).

### The first snapshot

The first snapshot held up each voter's loop for 46 to 48 ms at 300,000/s. Saving an *empty* state took 250 to 380 ms the
first time on four crowded cores, so we took it for the cost of building codecs and loading classes. The root now saves once
when it starts, and nested records share their codecs.

### Not taken

- Huge pages for the heap and `malloc`, with two clusters side by side at a load of 50: p50 7.0 against 7.4 ms at 200/s, and
  5% less CPU. A killed node closed its sockets in 42 to 66 ms instead of 90 to 112. We left it, fearing compaction stalls
  on a machine whose memory is all page cache. That fear was not tested.
- One method handle for each record in place of reflection, which could save part of the codec's 26%. It would be slower
  at first use, which failovers and short commands pay. Not built.
- Syncing on the root's own loop, which saves two wake-ups. Beats would then wait for the disk. Not built.

## 106. Wake-ups and copies: little was left to remove

All runs are on tmpfs, on 32-vCPU machines of their own, with five nodes and JDK 25.

### Wake-ups

**Problem.** Five nodes use several cores at only 100,000 messages/s. We suspected that standbys, the archiver and idle index
servers hear of each epoch.

**They do not.** Standbys and servers with no reader get epochs with the heartbeat, and the archiver twice a second. Voluntary
context switches at 100,000/s, which is 1,563 batches, at 5b248b5:

| Threads | Wake-ups/s | For what |
| --- | --- | --- |
| Root and its log | 8,800 and 4,600 | Each proposal, and each voter's append, sync and answer |
| Store and its disk threads | 8,300 and 4,600 | Three copies: the append, the write, and the way back |
| Broker | 6,400 | The batch, its three syncs and its answer. Timers are up to 1,300 |
| Shard | 3,100 | The descriptor and the grant |
| Index and fetch | 2,900 and 1,500 | The tail reader's entries and bytes |
| Agent, system store and keeper | 1,100 | Pings, views and files |

That is 27 for each batch, and about nine in ten are on the path of an acknowledgement or of the reader. **None was removed.**
The stages are clocked by load, so the cores buy latency and are given back as the rate rises: 3.3 cores at 100,000/s, 12 at 1 M/s and
15 at 2.2 M/s. The largest part that a design could remove is the hand-over to a thread that may block and back, which is two
fifths of them.

### The peak

A payload byte is moved ten times in the servers: received once, copied into a chunk, sent twice, received twice, written three
times, and sent to the reader by a copy or by `sendfile`. All but the chunk are the kernel's. The client copies it into its batch,
and then only the kernel does.

Each variant was switched every 1.6 s within one loaded cluster, because machines differ by more than the variants. The rate is that of
the loopback device, 4.2 bytes for each byte of payload. Medians of nine rounds, with ranges:

| Variant | GB/s | Server CPU s for each of those GB |
| --- | --- | --- |
| 256 KiB from a socket in a turn, with the chunk's copy | 9.59 (8.85 to 9.96) | 1.63 |
| Without that copy ([patch](alternatives/store-from-the-frame.patch)), as in the next four | 9.64 (8.82 to 10.28) | 1.63 |
| **512 KiB in a turn** | 10.03 (9.08 to 10.57) | 1.58 |
| 1 MiB | 9.44 (8.87 to 10.23) | 1.60 |
| 2 MiB | 9.23 (8.32 to 9.73) | 1.55 |
| Reading the file in place of `sendfile` | 9.05 (8.67 to 9.51) | 1.78 |

**A wrong guess:** a first try of four rounds gave 8% for storing a batch from its own frame, and we wrote it for the product.
The nine rounds showed nothing. We think that an `APPEND` for each batch costs the replicas what the broker saves. The copy stays.
Turns are now 512 KiB, though that gain too lies within the ranges.

These gave nothing either: two slices in flight in place of 16, telling loops of a new view only every 20 ms, eight client
threads (2.15 M/s against 2.32), twice the bytes in flight (1.99), and two lanes (2.25 M/s, at 7.5 s/GB against 6.4). So idle cores are not
the result of a default. With two lanes no thread is full and each byte costs more, which suggests that the virtual CPUs share
cores or memory bandwidth. That was not shown.

### One shard

A profile of `weft bench ordering` is as flat as entry 77 left it: reading ahead 20%, system calls 14%, and no method over 10%. Nothing was changed.

## 190. The roofline of an acknowledgement

### The problem

Twelve nodes used 7.9 cores for 5,000 single messages a second, and an idle acknowledgement took 2.5 ms. Entries [12](commit-latency.md#12-where-an-acknowledgements-time-goes-at-the-root)
and [106](commit-latency.md#106-wake-ups-and-copies-little-was-left-to-remove) had tuned the steps and gained nothing. This entry counts the steps.

### What a step costs

On a 32-vCPU virtual machine, cores divided by wake-ups give 30 to 35 µs for a thread that only syncs, and 75 to 110 µs for one that reads,
decides and sends. async-profiler 4.6 (`event=cpu`, on a busy machine) shows why. These are shares of the brokers' threads:

| | 100,000 single messages/s | 5,000/s |
| --- | --- | --- |
| Waiting in `epoll`, and being woken | 21% | 21% |
| Sending, which on loopback includes waking the receiver | 21% | 18% |
| Receiving | 11% | 9% |
| `BrokerLane.onBatches`: checks, checksum, ring, copy and summary | 9% | not among the first 70 frames |
| The costliest Java method by itself | 1.4% | 1.4% |

The profile is the same at twenty times the rate. **So the cost is in the number of turns and frames, and not in any message's work.** Nothing in the
broker's own code was worth changing. The root's threads look alike: 28% in system calls, 12% applying entries, and 6% in the codec.

### The count

With f = 2. A sync sleeps about three times. "In a row" is what one idle acknowledgement waits for.

| | Before | Least for this design | Now |
| --- | --- | --- | --- |
| Network hops in a row | 10 | 8 | 8 |
| Syncs in a row | 2 | 2 | 2 |
| Threads woken in a row, without those syncs | 14 | 8 | 8 |
| Frames from a broker for one round of its segment | 2 copies and up to 4 of descriptors | 3 | 3 |
| Frames for an epoch, without answers to brokers | 2 for each slice, and 4 to 8 for Raft | 4 | 4, and 8 ten times a second |
| Syncs for an epoch | 3 to 5 | 3 | 3 |
| Wake-ups for a round of a segment, estimated | 21 | 3 × (1 + 3) + 2 = 14 | 15 |
| Wake-ups for an epoch, estimated | 25 to 40 | 3 × (1 + 3) + 2 = 14 | 17 |

The eight hops are client, broker, replica, broker, leader, follower, leader, broker, client: four round trips. At 80 µs for a hop
and 0.3 ms for a sync that makes 1.25 ms on one machine. At a round trip of 2.5 ms and syncs of 0.45 ms it makes 4.4 round trips.

A pair of rounds costs about 30 wake-ups, or 1.6 ms of CPU, whatever it carries. A message costs at most one more, at its broker. Twelve idle nodes
use 0.45 cores for beats, pings and scrubbing. So 2 cores at 5,000 messages/s pay for about 700 pairs a second in the whole cluster. Twelve writers that each
start a round as soon as the last has ended made 3,700, and the root 1,000. Only fewer writers and fewer rounds can meet it. [191](commit-latency.md#191-shards-on-the-leaders-thread-syncs-on-the-followers-and-paced-rounds) has what was built.

### Not built

| Idea | Why not |
| --- | --- |
| Replicas tell the shard that they have synced | It saves one hop of eight, about 80 µs on one machine. But each replica would read descriptors out of its bytes and send them, the leader would get three frames for one and match them in a table, and the broker would still need the three answers to free its chunk. That adds a fifth to a round's wake-ups, on the one thread that everything shares |
| The one writer of a light load is the leader's node | Two hops fewer. But three disks would take all of a light load for as long as the leader lasts |
| Spinning before a loop sleeps | It trades the scarcer thing, cores, for at most three wake-ups. [90](main-job.md#90-where-the-tail-comes-from-on-disk) measured no gain |
| A thread that runs a sleeping loop's turn in its place | After 191 and the store's journal, no hand-off within a node is left on the path but that to the broker's own copy |

## 191. Shards on the leader's thread, syncs on the follower's, and paced rounds

[190](commit-latency.md#190-the-roofline-of-an-acknowledgement) counts what these three changes remove.

### Gathering the shards

| Option | Result |
| --- | --- |
| One shard while the load is light, split when it grows | Rejected on paper. `weft admin move 2 3` would find no shard 2, and every bound of a shard would hold for the whole cluster |
| Shards on the leader's node, on their own threads | Rejected on paper. It saves the network's two hops, and keeps two hand-offs and a slice for each turn |
| Shard loop 0 is always the root's loop | Rejected on paper. A spread shard, or a standby that loads its checkpoints, would hold up a follower's answers |
| **A generation is marked as gathered, and only such generations run on the root's loop** | Built |

A gathered shard seals its slice when the root is about to cut an epoch, and hands it over in memory. A broker sends all four shards one frame.

**Why it is safe.** The root checks a local proposal as it checks any other, by generation and number, and grants after the commit. So `takeover.pml` still
describes it. The one new danger is that a generation starts twice, on two loops of a node. The view therefore lists it before the change that begins it,
and goes on listing it for as long as it lives. The simulator runs three seeds in five gathered, one that load spreads, and one spread.

**Failover is unchanged.** Standbys stay on shard loops of other nodes. A new leader moves the last leader's shards to them, and gathers
them again 2 s later, warm. `GatheredShardsTest` kills the leader at four steps and pauses it, with no wait over 250 ms (simulated).

**Spreading.** Two seconds above 600,000 batches a second spread them. `weft bench ordering --shards 4 --rate 2000000` with gathering on began gathered,
spread during its warm-up, and ordered 2.06 M a second with no violation. That was one run on a busy machine. The limit itself is a quarter of what one
shard's thread can do, and was not tuned.

### Syncing on the root's loop

A loop that waits for a disk echoes no beat. If every voter did so, one stall of a shared disk would cost an election.

So only the first f followers do, and only after 16 quick syncs. The leader and the other f are a majority that always answers. The leader loses little, since its sync runs
beside its followers' and starts a hop earlier. An entry after a lull no longer goes to all five voters: the quorum is raced for ten times a second.

**A wrong guess.** At first the *last* f followers synced on their loops, so that those who stand first for election could never be blocked. But the quick followers
are the quorum, and so have the longest logs. They should be the ones to stand first.

That was not what made `FailoverTest` fail, though. In its seed, a leader lost its term at the start and won the next. Its followers counted the gap as
lateness, and doubled their patience for 10 s, so a later stall took 227 ms instead of about 120. `Silence` now starts afresh at an election.

### Pacing

A round costs the same whatever it carries. `Pacer` spaces rounds 2 ms apart, with two exceptions that keep it off the paths where time counts.

- Only a round whose work had to queue is counted. One sender that awaits each answer would otherwise get 500 a second. And the root
  behind one paced writer would wait a second time.
- Four such rounds may follow each other at once, so a light load's chance collisions cost nothing.

### Each by itself

`bench/point --nodes 12 --workload single --prime 12 --prime-rate 60000 --warmup 1 --seconds 3 --rates 100000,5000,200 --busiest 9`, on JDK 25 and an idle
32-vCPU machine, three times in turn, from 0f58804. **That is before the store's journal and with twelve unpaced writers**, whose syncs fill the disk's queue and hide much. Each
row adds to the one above. Cores and wake-ups are those of the root's and the shards' threads. Ranges are over the three runs.

| | 200/s: p50 ms | 5,000/s: p50 | p99 | Cores | Wake-ups/s | 100,000/s: p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2.4 to 2.8 | 5.4 to 5.8 | 13.6 to 14.3 | 1.37 to 1.44 | 17,600 to 18,900 | 15.9 to 17.0 | 27 to 64 |
| Gathered, and no lull rule | 1.9 to 2.7 | 4.3 to 6.2 | 11.6 to 14.5 | 0.90 to 0.93 | 9,200 to 13,500 | 14.0 to 17.8 | 22 to 30 |
| Syncs on the loop | 2.2 to 2.4 | 4.2 to 4.9 | 10.5 to 11.6 | 0.91 to 0.96 | 11,700 to 13,100 | 14.3 to 14.9 | 23 |
| The root paced | 2.1 to 2.5 | 4.4 to 5.0 | 10.4 to 12.1 | 0.77 to 0.84 | 9,500 to 10,500 | 14.5 to 15.7 | 23 to 29 |

Gathering takes a third off the CPU of ordering. Syncing on the loop saves wake-ups for each epoch, and an unpaced root spends them on more epochs: its gain in
latency lies within the range of the row above. Pacing the root gives an eighth of its CPU, for about 0.3 ms at 5,000/s.

### With one writer

At c6436a4 a light load goes to few writers, the store has its journal, and writers are paced too. `bench/point --nodes 12 --workload single --prime 16
--prime-rate 5000 --warmup 1 --seconds 4 --rates 5000,200`, on the same kind of machine, **one run each**. The nodes were 20 s old, so the compilers' share is given apart. Reading the nodes' metrics
between the rates adds up to 0.3 cores.

| At 5,000/s | Ack p50 / p99 ms | Cores | Of which compilers | Wake-ups/s | Syncs/s |
| --- | --- | --- | --- | --- | --- |
| No pacing | 3.0 / 9.6 | 4.0 | 0.65 | 41,200 | 6,700 |
| **Rounds 2 ms apart** | 3.5 / 10.0 | 3.3 | 0.97 | 26,600 | 3,500 |
| The same, with `-XX:MaxInlineLevel=6 -XX:InlineSmallCode=1000` | 3.5 / 9.2 | 3.1 | 0.56 | 26,100 | 3,300 |
| Rounds 3 ms apart | 4.2 / 10.7 | 2.8 | 0.67 | 21,100 | 2,400 |
| 2 ms, and a loop that is held back does not wake for input ([patch](alternatives/rest-while-paced.patch)) | 5.0 / 10.0 | 4.1 | 1.28 | 35,600 | 5,600 |

Pacing saves a core for half a millisecond. A third millisecond saves 0.2 more for another 0.7 ms, so the period is 2. The resting loop delays the shard's answers too, and
its run had more writers, which we take to be the result of that delay. The limits on inlining may halve the compilers' work, but their cost at the peak was not measured, so they are not set.

**The aim of 2 cores is missed**: 2.3 without the compilers, from 7.9 with them. Beats, pings and scrubbing are about 0.5 of that.

**So is the aim of 1.5 ms at light load.** At 200/s p50 was 2.3 to 2.7 ms in these five runs. The nodes' timers give means of 1.05 to 1.33 ms for storing and
1.38 to 1.66 ms for ordering, of which the commit is 1.1 to 1.3. Each of the two syncs took about 0.5 ms on this disk, and not the 0.3 of the roofline. The rest is 0.2 to 0.3 ms for
each of six hops, where the roofline has 0.08: threads that have slept for milliseconds, in code that is not fully compiled yet.

## 170. As few writers as the load needs

**Problem.** Twelve brokers that share 5,000 single messages a second make 36 streams, each of which syncs a KiB or two, and every
client loop sends a tiny frame to every broker. A round costs about the same whatever it carries.

### Who decides

Many client processes must agree on the few, and none of them sees the cluster's load. Only the last of these was built.

| Design | Why not |
| --- | --- |
| Each client widens and narrows by the delay that it sees | A client that sends one message a minute has nothing to steer by |
| Fill the first broker until it is late, then the next | The first always runs at the knee of its curve, which costs a real cluster its tail |
| The root sets a width | A new report from every lane and a new view fact, for something that needs no agreement |
| The leader's node comes first | It saves a hop, but three disks would take all of a light load for ever |
| **An order from the time of day, and a weight from each lane** | |

Clients walk four preferred brokers, and each takes the part of the batches that its lane asks for. A lane steers its weight by its own
rate and delay alone, and its load depends only on those before it. What nobody takes is spread as before. Each minute the order moves down by one,
and the new first starts at 1/256 and grows by a quarter every 100 ms, since its code may be cold.

### When is a lane late?

This was the hard part. On a shared disk the delay is highest when the load is *spread*, so "widen when late" never narrows. On slow
links it is highest when the load is gathered. Ack p99 in ms, simulated, twelve brokers whose links are 70% full, one or two runs each:

| Rule | p99 |
| --- | --- |
| No weights | 21 |
| Give way when the least delay of 100 ms is over twice the lane's least ever | 33 to 61 |
| **Give way when most batches are a quarter later than with an even share** | 27 to 36 |

So on machines that reach their knee far below 64 MB/s, probing still costs something in the first seconds, which is when these were taken.
It was not measured on separate machines.

### What it gains

Twelve nodes on one quiet 32-core machine, on disk, JDK 25, single 1 KiB messages and one reader. Three runs of 3 s in turn with 7efbde0, after 11 s of
priming (`bench/point --nodes 12 --workload single --rates 100000,5000`). "After" has the changes of [171](flow-control.md#171-one-signal-of-delay-for-publishers) too.

| | Before | After |
| --- | --- | --- |
| 5,000/s: server cores | 6.3, 5.5, 6.2 | 2.2, 2.2, 2.8 |
| Wake-ups and syncs a second | 75,000 and 13,800 | 25,000 and 3,500 |
| Ack p50 / p99, ms | 4.1/10.7, 4.0/8.6, 4.3/14.2 | 3.2/6.5, 3.0/6.5, 3.4/9.3 |
| 100,000/s: server cores | 12.2, 10.9, 10.7 | 7.5, 9.6, 7.2 |
| Ack p50 / p99, ms | 12.7/42.9, 8.8/20.1, 11.7/22.2 | 7.0/16.0, 8.2/17.3, 7.1/16.6 |

The first and third runs before waited 41 and 14 s for the host's processors, and the others under 4.
By itself, with a first version switched on and off on a busy machine, one run each at 5,000/s: 7.6 cores became 4.4, 83,000 wake-ups 33,000, and 8,300 syncs 3,900.
No other ceiling than 64 MB/s was measured.

### What it broke

A reader took a broker that pushed nothing during a stall for a frozen one, and shunned it for 3 s. With most brokers idle, it shunned
the healthy replicas too, and then fetched from the frozen one: 307 ms in `PushTest`, against 220. It now asks the broker, and shuns it only until it answers.

An idle writer has not noticed that its replica froze, so a batch that was sent again to it waited twice: 167 ms. A lane that says it is far
behind is now left after 30 ms, which gave 121, and hedged writes brought that to about 70.
