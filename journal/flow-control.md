# How do publishers share brokers near and beyond capacity?

## 31. Pushback

### The problem

At three times capacity, quiet publishers must get through and the rest must not waste the cluster's time. Stopping reads on
a socket cannot tell publishers apart when thousands share it. Refusing batches can, but each refusal wastes a payload and
opens a gap.

### The choice

Two layers. The broker offers each connection a window, and the client gives its waiting publishers turns within it, so in a
steady overload little is refused. Behind that, the broker refuses whoever holds more than a multiple of the ring's *free*
space. This is the dynamic threshold of shared-memory switches: it needs no count of publishers, lets a lone one use most of
the ring, and hits the heaviest first. The same rule keeps a dead shard from taking the ring.

### Steering the window

`PushbackTest.atThreeTimesCapacityMostOfItIsUsedAndQuietPublishersGetThrough`, simulated: a ring of 64, syncs of 4 ms, 20 heavy and 10 quiet publishers. With shared connections
nothing was ever refused. With a connection each, the test's bound of 10% resends failed:

| Window | Resends for each batch, in overload |
| --- | --- |
| Multiplied every 5 ms by half the error | 3,956 of 26,428 |
| Opening by the error squared, with fractions of a unit carried over | 3,026 of 26,498 |
| Closing from the most that any client really holds, and never below an even split (4e37b2c) | 282 of 27,257 |

The first guess, that the loop oscillated, was mostly wrong: a trace of the second version showed a steady ring. What helped
was closing faster at the start, when a window of 48 units holds back none of 20 clients that can have 2 each.

The test's search for capacity stopped too early, so it was then made to try fixed rates and take the best. That gave:

| Connections | Capacity, batches/s | At three times that | Quiet p99 | Heavy p99 | Resent |
| --- | --- | --- | --- | --- | --- |
| Shared | 7,890 | 8,050 | 53 ms | 1,583 ms | 0 |
| One each | 9,324 | 8,916 | 51 ms | 1,429 ms | 1.8% |

### What it costs

The window keeps the ring full, not the wait short. Under overload a quiet publisher waits behind up to 12 MiB in each lane,
which on a slow disk is hundreds of milliseconds. A smaller `ring.bytes` shortens that.

## 67. Brokers of uneven speed

On separate machines, 48 brokers passed 25,200 messages a second each and collapsed at 30,200, with the median link 40% used
([66](many-machines.md#66-what-stopped-weft-on-separate-machines)). In the failed trial the clients sent 149 MB/s each where the load called for 114, so nearly a
third was sent twice, and brokers received from 55 to 162 MB/s. That looked like herding, not like a full link.

No machines could be had to study it, so **everything here is simulated**. `UnevenBrokersTest` gives 24 brokers links that differ
by a factor of two, and offers a share of what they could carry together. An even split fills the slowest at a share of 0.67.
The figures are from a version of that test that printed more, with the options behind switches, on 3b9fdb0.

### What went wrong

A publisher took its brokers strictly in turn until one was three times slower than usual. Then every client left that broker at
once, for up to 2 s, which overloaded its neighbours, which were left in turn. Once queues passed 150 ms, brokers counted as silent and
their batches were sent again, and writers moved and rewrote their backlogs. So it collapsed at 0.6, below what a blind even split carries.

### Options

Ack p99 in ms, without and with a shard's owner losing power. One seed, unless two are given.

| Option | 0.55 | 0.6 | 0.7 | 0.75 | 0.77 |
| --- | --- | --- | --- | --- | --- |
| As it was | 55, 224 | 2,210, 2,426 | 3,814, 4,830 | | |
| No resend while the batch's broker still gives outcomes | | 2,896, 2,855 | 3,814, 4,830 | | |
| A broker 1.5 times later than usual gives up its turn | | 56, 129 | 116, 850 | | |
| The same, with a publisher's brokers three apart, so that they share no replica | | 73, 189 | 997, 1,409 | | |
| The same, with stand-ins from all eight neighbours | | | 2,539, 2,436 | | 2,947, 3,248 |
| At 1.25 times, the turn goes to the least late | | | 208, 867 | | 3,651, 4,099 |
| The same, weighted by bytes on their way, and left out only at 30 times | | | 94, 136 | 239, 237 | 1,003, 1,278 |
| **Late means 2 ms over the usual, forgotten half as fast, left out at 8 times** | | | | 102, 157 and 124, 524 | |
| That, and writers leave a replica twice as slow as the others | | | | 99, 196 and 89, 275 | |

We had guessed that the resends were the cause. They are only what keeps a collapse going: forbidding them changed nothing.
Giving a publisher more brokers to choose from made things worse. We did not find out why.

### The choice

The row in bold (c5b71a3). The load that holds rose from 0.55 to about 0.75 of the links' capacity. It also explains part of the
long failovers on separate machines: close to the limit, the burst after a stall of 300 ms started the same collapse, and the longest
wait became 1,390 ms in the third row.

A slow broker still takes its two predecessors' copies, which are 40% of an even load. Moving those too
(`alternatives/leave-slower-replicas.patch`) held 0.8 on one seed of two. It is left out: each move rewrites a backlog, and
on real disks a replica is often twice as slow for a moment. A writer still leaves a replica that is eight times slower.

The cost is that a publisher compares up to three links for a batch, where it took the next. Beyond 0.75 the cluster still collapsed into resends
and did not merely queue. [100](flow-control.md#100-queueing-near-capacity) has what cured that.

## 100. Queueing near capacity

**Problem.** With 888 brokers that were 83% busy, the wait after the leader's kill was 7.9 s and rising ([69](many-machines.md#69-a-thousand-machines)).
A cluster that was briefly behind did not catch up, because each of its timeouts read a queue as a failure and added work.

This entry was written after the changes, from their commits. The measurements that led to them were not kept, so it cannot say what each
gained alone. The figures below were taken afresh.

### What added work, and what changed

| What happened | Change | Commit |
| --- | --- | --- |
| Repair copied at `repair.rate`, which is more than a small link carries | Beside appends it takes short steps, and rests three times as long as each took | 2a2dfe9 |
| A publisher's ping waited behind its batches, so a full link looked silent and the batches went to another broker as well | A second connection carries only pings. Each false alarm also adds 30 ms of patience with all brokers, up to 500 | 2a2dfe9 |
| A writer left a replica whose link was full, and wrote its backlog again | It asks both behind the appends and beside them, which tells a frozen node from a full link and from a slow disk. A replica that is only slow finishes what it was sent | 2a2dfe9 |
| A full segment was closed while its last batches waited for earlier ones, so they were written again | It stays open until they are ordered, for some seconds at most | 2a2dfe9 |
| Shards were balanced right after a failover, so publishers waited twice | No balancing for 2 s, which doubles up to 32 while failovers follow one another | 72ce8e9 |
| One wrong suspicion after another moved live shards | Each suspect of the last 10 s that is still alive adds a ping to the next suspicion | 72ce8e9 |
| A leader that alone missed several voters declared them dead one by one, for seconds | It hands over the lead | 72ce8e9 |
| On 194 machines, a shard went on suspicion to a standby that was still loading, and its publishers waited over 10 s | Suspicion moves a shard only to a standby that has said it is warm. A verdict still moves it | 0098191 |

Admission by delay, which [67](flow-control.md#67-brokers-of-uneven-speed) named as the next thing to try, was not built.

### Simulated

`RecoveryTest` gives brokers links that differ by a factor of two, at the rate of batches that the large run had, and fills the clients'
links to 90%. It kills two brokers at 2 s, and cuts the power of a shard's owner at 4 s and of the leader at 6 s. These runs are from its draft, in which
the sizes and shares were arguments. "Before" is 5b248b5 and "after" is fe413f7, so the few other commits between them count too. One seed.

| Brokers | Share of their links | Before: longest wait, and that of the last second, ms | Resent | After | Resent |
| --- | --- | --- | --- | --- | --- |
| 96 | 0.60 | 931, 142 | 0.2% | 182, 168 | 0 |
| 96 | 0.70 | 1,315, 176 | 0.3% | 259, 249 | 0 |
| 96 | 0.76 | **10,860 and rising** | 45% | 359, 201 | 0 |
| 96 | 0.82 | **12,254 and rising** | 55% | 564, 399 | 0 |

With 968 brokers the cure is only partial ([104](flow-control.md#104-a-few-full-brokers-among-many)).

**Wrong guess.** We had blamed the leader's kill. In the runs that collapse, the wait starts to rise when repair does, a second after the brokers
die, and then grows by most of a second each second. Halving the load on the clients' links, at shares of 0.6 and 0.7, changed little.

The simulator charges for bytes on links and not for processor time, which is what one-core machines run out of. On real machines the old code did not
collapse at the load that we could try ([101](flow-control.md#101-the-old-code-and-the-new-on-the-same-machines)).

**The cost.** After false alarms a publisher takes up to 0.5 s longer to leave a broker that has really frozen. Repair on a busy broker may get
only a quarter of the time, so a segment stays short of a copy for longer. Publishers and writers open a second connection to a peer that is late.

## 101. The old code and the new on the same machines

**Question.** With 888 brokers, the wait after the leader's kill was 7.9 s and rising ([69](many-machines.md#69-a-thousand-machines)). Do the changes
of [100](flow-control.md#100-queueing-near-capacity) cure that? The budget allowed 138 machines for a quarter of an hour.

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

## 104. A few full brokers among many

All figures are simulated, with one seed unless they say otherwise. **The small case is solved, and the large one is not.**

**Problem.** `RecoveryTest` passes with 48 brokers and **fails with 968**, at 97f4cca. The failures themselves cost nothing that shows above the queueing. But
from 8 s on the wait rises, and 1.3% of all batches are sent again.

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fails as it begins | | | Two brokers | | An owner | | The leader | | | | | | | |
| Longest wait, ms | 516 | 640 | 539 | 491 | 467 | 476 | 523 | 459 | 722 | 968 | 1,239 | 1,586 | 2,111 | 2,469 |

5b248b5, before the changes of [100](flow-control.md#100-queueing-near-capacity), gave 571, 825, 1,016, 1,345 and 1,982 ms in the first five seconds. Both of its runs then filled the
simulator's heap and were stopped. By then the longer one had logged 4,188 moves of writers, against 9 in the whole run above.

**The suspected cause.** The late moves were all among the brokers that one shard's publishers prefer, where one broker had died, and the rise began about when that shard was balanced onto another node. A
publisher asks about a batch after a wait that follows its client's average latency, and sends it again if the shard has not seen it. In a small
cluster a full link raises that average. In a large one it does not, and each client sends a broker only a batch or two a second, so a
link has little evidence of its own. The queue then reads as a loss.

A small cluster shows the same, if only some of its brokers are full. Here 16 of 64 are offered 105% of their links:

| The other 48 | Longest wait in the last second | Sent again |
| --- | --- | --- |
| At 76% | 1,142 ms, and level | 0.1% |
| At 40% | **3,239 ms, and rising** | 5.7% |
| At 40%, with the patch | 570 ms, and level | 0.1% |

So the idle cluster does worse than the busy one.

**The patch** ([grace-after-needless-resends](alternatives/grace-after-needless-resends.patch)) adds 125 ms to that wait, up to 2 s, whenever a broker answers soon after one of its
batches was sent elsewhere. The grace fades by 125 ms a second. Its run with 968 brokers was not finished.

**Why it is left out.** Partitions get dearer. In `StallTest.noPublisherWaitsForTwoFaultsToEnd`, 12 of 37 waits rose by more than 100 ms and one fell. A kill and a partition went from 137 to 423 ms, and a partition
and a pause from 172 to 829. Counting only prompt answers, as the patch does, hardly helped. We think that the healthy brokers whose replica is cut off answer late,
and so earn a grace that the cut-off broker then enjoys. Partitions happen in clusters of every size, and this collapse needed links that were 95% full or more.

### Patience for each broker

A link took no sample from a batch that had been sent elsewhere, so once resends began it never learned how long its queue was. `Lag` now times
one such batch. For 10 s after its answer, the publisher waits twice what that broker takes, up to 2 s. A broker that is cut off never answers, and
earns nothing, which is what the patch above lacked.

| | Before | Any answer counts | **Only a needless resend starts it** |
| --- | --- | --- | --- |
| 16 of 64 brokers full: sent again | 3.7% | 0.1% | 0.5% |
| Its longest wait, ms | 1,233 | 861 | 909 |
| `StallTest.noPublisherWaitsForTwoFaultsToEnd`, the sum of 37 waits, ms | 11,259 | 11,429 | 11,289 |
| A leader cut off from half of the nodes, 30 seeds: waits over 1 s | 2 | 3 | 3 |
| The worst of those, ms | 1,405 | 1,538 | 1,528 |

The first column differs from the table above because it is from later code. The middle one failed `FailoverTest`, at 1,181 ms against 1 s, and any stall of
the root made it patient with every broker. The last is in the product, and the small case is now a test. Over the 30 seeds its gain on the middle one is not clear: it passes the
test's two seeds, and both cost a little against the old code. **The old code too misses that test's bound on other seeds.**

**With 968 brokers it still fails**, at f79e2d2. Resends fell from 1.3% to 0.6%, and the wait rose as before: 850, 817, 1,055, 1,310, 1,721 and 2,415 ms in the last six seconds.
So resends were not the cause, or not the only one. What to look at next is whether the brokers near a dead one are simply given more than their links
carry: a publisher chooses among three, of eight neighbours, and the copies go to neighbours too. A run takes 13 minutes and 26 GB.

## 171. One signal of delay for publishers

Figures are simulated. Unless they say otherwise they are from `FlowControlTest`: twelve brokers whose links set the capacity, and four clients.

**Problem.** A lane's window aimed at a ring that was 75% full, which is a standing queue. The publisher had four estimates of latency and four
verdicts on a broker, all from whole round trips, so a stall of the root made every broker look slow. Overflow went to neighbours, which keep each other's copies.

**The signal** is the time to store: the way there and back, plus the lane's time from admission to f+1 syncs. A frame says how long its first
batch was in the broker, which separates the two. A ping refreshes both, so a slow broker is watched without sending it anything that matters.

### Admission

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

### Choosing

Giving a late broker's turn to the quickest made all clients swing together: a broker's intake went from 11% to 165% of its share, at 85% load.
Keeping one turn in n² at n times the usual delay, together with the fairer windows, took the longest wait after a kill from 1,207 ms to 111. One in n and one in n⁴ were no better.
A quarantine starts only while another broker is prompt, or a hiccup of a shared disk would start one for all.

Going far when a window is full is wrong for a publisher with its own connections. The heaviest got round their share, and a quarter of
all batches were refused in `PushbackTest`. Going far only for delay still had up to a fifth refused. So they go far only in place of a broker that is not healthy.

### Results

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

### The client's loop

A single message cost a wake-up of the loop and a write of its own. While calls come quickly, the loop now collects them every eighth of a round trip.
With [170](commit-latency.md#170-as-few-writers-as-the-load-needs), the benchmark's process went from 5.5, 6.4 and 6.0 cores to 4.0, 3.9 and 4.2 at 100,000 single messages a second, its
generator, reader and checker included. The two were not measured apart.

## 320. Choosing brokers near capacity

All figures are simulated. "Twelve" is `FlowControlTest`'s cluster, and "48" is `RecoveryTest`'s at 85% with system writes charged.

### The problem

A pause at 60% missed 100 ms on 19 seeds of 30, and 48 brokers fell behind at 85%. A trace of each link's queue and intake, every 10 ms, split
a pause at 85% (165 ms) into three parts:

| Part | Cost |
| --- | --- |
| Publishers, and the writers that copy to it, find the broker silent | 65 to 75 ms |
| The resent batches and hedged chunks get through | 25 to 90 ms |
| Eleven brokers carry 93% | Waits of 80 to 200 ms, which went on rising |

The third was the root of both misses. A broker's intake swung between 1 and 32 where 9 was its share. All clients followed a delay that
was itself one delay old, and when every candidate was late they all took the least late.

### Options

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
| Each avoided replica quadruples the tolerance for the next, and does not double it | 21 moves there, after the last change of [321](flow-control.md#321-throttling-only-queues) | 17 |
| A preferred broker's weight counts only as far as it is prompt | Twelve at 85%, longest wait with no fault 58 ms | 43 ms |

Silence now takes 20 ms and two delays for a publisher, and about 25 ms for a writer, down from 45 and 70. Both still double after a false alarm.
That was not measured apart. A further 6 and 5 ms less gave a mean of 73 ms against 78, and was left.

### What failed

- Not throttling a lane for a queue at one of its replicas made 48 hold with rivals at 2. Under overload it doubled the quiet publishers' p99.
- Four or eight far brokers in place of two changed little, and made overload less even.
- That fourfold tolerance together with a larger first one gave 15 moves, and 48 failed on 2 seeds of 4.
- Sending new chunks to a late detour before a frozen replica changed nothing on the seeds that missed.
- Letting the mean delay fade over 8 s in place of 4 left the starved broker's one miss as it was.

### Results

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

### On separate machines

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

## 321. Throttling only queues

### The problem

A lane closed its window when its delay passed twice the least that it had ever seen. It could not tell a slow disk from a queue, so it had three more rules: a
queue kept for fast lanes, a best rate, and a count of starved windows after which it raised its target. That took 2.5 s. The window also counted batches that were
stored and only waited for their order, so storing stopped whenever ordering did. When ordering came back the windows had opened, and the backlog made queues of 450 ms.

### Options

| Option | Result |
| --- | --- |
| Halve the window, and see whether the delay follows | Not built. On a disk it settles at half of the peak |
| All lanes vary their windows in step, by the time of day | Not built. It needs many periods, and the aim is one second |
| **Measure the base: a sync on the quickest replica, which is the local one, and a ping** | Chosen. It fails towards throughput, and replaces the three rules |

A disk's own queue then counts as base. It is cut only beyond 48 ms and 4 MiB, so on overloaded disks quiet publishers still wait about that long.

Simulated, at three times capacity. The aims are 0.9 of capacity, and a p99 for quiet publishers within twice its usual 24 to 30 ms.

| Version | Acknowledged | Quiet p99, ms |
| --- | --- | --- |
| The new base, and a window for unstored bytes | 0.86 to 0.92 | 52 to 55 |
| No closing while the lane has under 16 batches | 0.97 | 85 to 87 |
| In its place, a window of at least 16 batches, and 1 ms allowed in place of 4 | 0.91 to 0.94 | 44 to 46 |
| 20 batches | 0.73 to 0.95 | 44 to 938 |
| That, and it opens only to three times what is used | 0.88 to 0.95 | 44 to 46 |
| 24 batches | 25 seeds of 30 meet both aims | |
| That, and it closes in full proportion, once for each delay | Median 0.96, least 0.91, on 30 seeds | Median 1.55 times, worst 1.97 |
| **The same, once in two delays** | 30 seeds of 30 meet both aims | |

The collapses at 20 were a broker that had been in quarantine. Its window opened while it was idle, and then it was the only one with room. The last five misses were the flood at
the start of the overload, which made writers move. A window that always stays near its use cured those too, but would slow every burst on a fast disk.

Steering once for each delay swung at 93% load, and a pause at 85% then missed 100 ms on 3 seeds of 30.

`LaneSteeringTest` now tells the limit which part of a delay is the disk's, and is back at 1 s.

### On real processes

`bench/failover --retention 2GiB --rate 700000 --trials 1 --repairs 0 --seconds 2 --targets broker,root`, six nodes on one disk of an idle 32-core machine, JDK 25, three runs of each in turn.

| Longest stall of a publisher, ms | 4a474fc0 | 65e61bea |
| --- | --- | --- |
| No fault | 606, 641, 1,409 | 939, 1,195, 555 |
| A broker killed | 91, 1,165, 1,594 | 1,121, 1,752, 745 |
| A broker paused | 640, 839, 498 | 259, 133, 928 |
| The leader killed | 1,063, 1,206, 338 | 349, 1,103, 1,227 |
| The leader paused | 1,737, 1,158, 1,170 | 1,347, 2,012, 1,300 |

**No gain shows, and we guessed wrong** that the old limit held a new cluster at 300,000 a second. With no fault, both versions had a p99 of 1 to 13 s and acknowledged 398,000 to 855,000 a second. So on that disk this rate is
an overload and not 85% of capacity, and a publisher's "stall" is its wait behind the backlog, in the generator too once that has 512 MiB under way. Readers, which show how long the order stood still, stalled for 33 to 491 ms.

### Where a leader's failure goes

From the nodes' logs of those runs, and of others on tmpfs and 8 cores. Times are in ms.

| Step, when the leader is paused | 700,000/s, first time | 40,000/s, first time | 40,000/s, third time |
| --- | --- | --- | --- |
| Silence and the election | 152 to 276 | 150 | 128 |
| Until the shards' move has committed | 33 to 65 | 59 | 4 |
| Until the last standby has taken over | 12 to 46 | 97 | 16 |
| Until the last publisher is answered | The backlog | 127 | 7 |

The bound is the last column, 155 ms, of which 125 is the election's timeout. The rest is code that runs for the first time: in its first 450 ms a new leader linked 164 lambdas, and
each new owner about 30. Neither a fixed, touched heap nor the quick compiler alone removed it. On 8 cores the compilers took 38% of all processor time, and collections paused nodes for up to 68 ms.
[Cold code](cold-code.md) has the cures that were tried. **The aim of 250 ms is missed for a node's first failover.**

## Lanes and the choice of broker, as of 0.6

Each connection of a crowd costs its own system calls. So once a lane has 256 connections, a broker opens another for the next ones, and a third at 1,024 each, if it has two cores and the memory for each.
Those lanes leave their copies to the usual ones' loops. Lanes share a full disk evenly, so until their connections have evened out, one can get as little as half of an even share.
After every 32 publishers' sockets a lane also serves its replicas, shards and disk, so a long turn delays only the batches that it has yet to read.

The last places in the ring are kept for questions and for requests to give up, so a gap can always be ended.

Each preferred broker says what part of the batches it wants, and lowers that part to nothing as it gets busy. One that has just become preferred, or was passed over for a while, goes on from the part that its place last took.
The broker that takes a batch also sends it to the readers. So it does the same once it sends them 16 MB/s more than it takes, and the load then spreads as a heavy one does.

Publishers of one shard get neighbouring brokers, so that the shard hears from few. When all of a publisher's own are overloaded, it turns to distant ones, because neighbours keep each other's copies and fill up together. The delay by which a publisher judges a broker is the trip there and back, plus the time to store a batch. It leaves out ordering, because no choice of broker would help with a stall there.

A shard forgets a publisher without a name after `publisher.expiry`. A publisher that has been idle for half that time therefore gets a new identity, which takes over the place. It does so unasked, and at the latest before it sends again.
It moves unanswered batches to a new identity only if the shard's answer proves that the old one cannot have ordered them.

`io.weft.client.publish.Brokers` logs at debug level when it leaves a broker, and `PublishStats.brokersLeft` counts that.
