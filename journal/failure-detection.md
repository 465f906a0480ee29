# How soon should Weft act on a silent or slow node?

## 15. Deciding that a node is dead

### The problem

A shard stalls until its owner is declared dead, and the target for that is 500 ms with silent failures. So the timeout
must be near 250 ms, which a garbage collection or a busy machine can reach. A wrong verdict is safe, but it closes the
node's segments and moves its shards. And no node's work may grow with the cluster.

### Options

| Option | Result |
| --- | --- |
| Every node sends heartbeats to the root | Not built. 20,000 messages a second at the leader for 1,000 nodes, and a new leader starts with no evidence, so its timeout runs after the election |
| Gossip with random probes, as in SWIM | Not built. The time until a given node is probed is random, and we are judged on the worst trial |
| Three fixed watchers on a ring, and any one report is enough | Built (`alternatives/one-witness.patch`, which also drops the ticket). It declared live nodes dead in 3 of 5 outages of the whole network |
| Three fixed watchers, two witnesses, and fresh evidence | Chosen. No live node was declared dead in 60 such outages |

Both were run with `mvn -pl weft-testing -am test -Dtest=FailureDetectionTest`: the loser at a07a14f, and the choice at
6653682 with `-Dweft.seeds=60`.

Watchers keep counting during an election, so the evidence is ready when a leader is. That is why losing a leader that also
owns a shard costs one timeout and not two.

A node that can send but not hear finds everybody silent, and its reports do arrive. So a report must echo a ticket that
the leader gave out within the last timeout. The leader passes a read barrier before a verdict, for the same reason.

### What we got wrong

The simulator found all three on the first runs of `FailureDetectionTest`.

- The ring compared hash distances as signed numbers, so each node watched the far side of the ring. Everything worked
  until 22 of 30 nodes stayed away after a power cut. Four dead nodes then had only dead watchers, and stayed up for good.
  With true successors, the live node before a run of dead ones works its way through it.
- Detection took up to 490 ms just after a start. The time spent joining had been taken for a late tick, which doubles the
  limit.
- After 280 ms without any network, accusations raced the first answers, and two live nodes were declared dead. Now a
  watcher that hears nobody suspects itself.

### On real processes

Five nodes on tmpfs at c0a886b, five shards, and `weft bench --publishers 200 --rate 30000 --batch 16`. The machine had 32
cores and a load average of 54 to 68 from other work. There was one trial of each, so these are samples and not bounds.

| Fault | Longest stall |
| --- | --- |
| None | 73 ms |
| A shard's owner is paused | 277 ms |
| A shard's owner is killed | 123 ms |
| The leader is paused | 490 ms |
| The leader is killed | 347 ms |
| The leader gets SIGTERM | 135 ms |

No other node was declared dead in those two minutes. In the simulator a paused leader with a shard costs 226 to 253 ms.
The real new leader took another 100 to 140 ms to reach its verdict. We guess at cold code on a loaded machine, and have
not profiled it.

### The cost

A link that fails only between the leader and one owner takes a second to act on. A node whose heartbeat loop runs but whose
disk hangs is not detected here: writers and publishers move away from it by themselves.

## 13. Acting on suspicion

### The problem

A frozen node stalled publishers for 242 ms as a broker, 268 ms with a shard and 461 ms as the root's leader. Most of that
was two timeouts of 250 ms. Lowering `failure.timeout` would have made wrong verdicts common, and a verdict is dear: it closes
the node's segments and makes it join and take its inventory again.

### The choice

Each cheap reaction now comes early, and the dear one stays at 250 ms.

| Reaction | Before | Now | If it is wrong |
| --- | --- | --- | --- |
| A shard goes to its standby | With the verdict | After 75 to 125 ms of silence, and with a new leader's first entry | Two moves |
| An election after silence | 250 ms | 125 ms, and up to 250 for 10 s after a late beat | An election, and the old leader's shards move |
| An election after a broken connection | 25 to 50 ms, and 50 more for each voter that lagged | 3 ms, and 9 more for each | The others refuse the pre-vote |
| A publisher leaves a broker | 150 ms | 90 ms and two acknowledgements | Its batches are sent twice |

### Measured

`bench/failover --data /dev/shm --rate 700000 --trials 2 --repairs 0 --seconds 2 --targets root,shard`, three times for each
commit in turn, on a quiet 32-core machine, on tmpfs. This is the range of the longest stall over six trials, in ms.

| | `ce9a81a`: publishers | Readers | `d7d2fb9`: publishers | Readers |
| --- | --- | --- | --- | --- |
| Shard, killed | 60 to 99 | 32 to 70 | 73 to 107 | 21 to 57 |
| Shard, paused | 230 to 257 | 42 to 188 | 139 to 179 | 40 to 199 |
| Leader, killed | 222 to 290 | 113 to 189 | 158 to 253 | 82 to 187 |
| Leader, paused | 278 to 415 | 153 to 458 | 252 to 308 | 126 to 337 |

Every run had exactly the eight verdicts and four elections that its faults called for.

### What the simulator had not shown

It gave 110 to 130 ms for a paused leader. On processes the new owner had taken over after 137 ms in one trial, and
publishers still waited 252.

- **The slice after a stall is large**, so it was stored before it was proposed, often on the frozen node, which the shard's
  idle writer had no reason to avoid. The logs showed shards leaving that node 100 ms after the takeover. Small slices now
  save up credit for a large one to ride inline.
- **With no leader every index server is silent**, so a reader could leave a good one for the frozen one. That is our reading
  of the two stalls of 333 and 337 ms, and was not traced. It now keeps the last one open, and takes whichever speaks first.
- **A reader asked the frozen leader for that node's own last batches**, once their pushed copies had been crowded out during
  the election. We saw 377 to 411 ms in three trials of three. It now avoids a broker whose pushes stopped with the order. One
  of `PushTest`'s six seeds showed it, and went from 287 to 160 ms.
- **A killed process is not instant evidence.** Its sockets closed 90 to 112 ms after the signal on a busy machine, with
  300 MiB resident.
- **The code is cold.** A new leader took 7 to 49 ms from its election to its first move, and the new owner 6 to 45 ms more.

"p99 normal after" was 1 s in 23 of the 24 trials of each commit, so the earlier trials that never recovered were not
reproduced. Those ran at twice the rate, while the virtual CPUs waited for the host, and beside a node that had been
restarted seconds before.

The first three fixes came after the table above, and were not timed on a quiet machine. At `b4589f6`, on disk at 200,000/s
and a load average of 104 to 114, three trials each gave at worst 175 and 335 ms for a killed and a paused broker, 480 and 540
for a shard, and 635 and 411 for the leader. Even there, the 18 faults drew exactly 18 verdicts.

### Partitions, and the soak's 9.6 s

A broker that is cut off answers pings. Publishers asked about their batches through a second such broker, and backed off.
They now pass over a broker that brings no outcome while others do. In the simulator, one node cut off costs 0.2 s and two
cost 0.4 to 0.7 s. A node that cannot hear still costs up to 1.3 s. The 3.3 s case is unchanged: there the leader keeps a
majority but cannot reach three of six nodes, so it has neither a second witness nor a standby that answers.

`StallTest.noPublisherWaitsForTwoFaultsToEnd` stages every pair of the soak's faults that leave the disk alone. The longest wait in 216 runs was 1.7 s, so
the soak's 9.6 s remains unexplained. A soak now lists its long waits beside its faults. Our own attempt to repeat it hung:
on JDK 25 the soak's JVM froze while it read its own heap's histogram through a pipe. It now uses a file.

### The cost

A node that pauses for 75 ms may lose its shards for a moment, and a leader that pauses for 100 ms its lead. A leader
beats twice as often.

## 32. Telling a dead broker from a busy cluster

### The problem

A publisher must leave a silent broker in well under 300 ms. But a timer that short also fires whenever a shard fails over or
a disk stalls, and then every publisher sends everything again into a cluster that is already behind.

### The choice

The two questions are asked apart. Whether a broker is alive is a ping on its connection, answered by the lane's own loop.
Whether a batch is safe is a question to its shard, without the payload. A payload goes again only after silence, or when the
shard says that it has none. A plain resend timer was not built.

`BrokerChoiceTest`, simulated, at 4e37b2c: with a broker cut off from the client, no batch takes 200 ms. With every shard's
answers 700 ms late, nothing is resent. Nor is anything after the client itself was paused for 1 s, because a timer that fires
late first lets the loop read.

### What went wrong

The random simulation (seeds 137, 178, 179 and 257) found two faults in the quiet reopening of an idle publisher, both fixed
in d0bb297.

- A reopen that timed out ended the publisher for good. Now only the batches that waited for it are lost.
- The batch that waits for the new identity has no number yet, which read as 0. A late repeat of the *old* identity's outcome
  for its batch 0 was taken for it. The seed showed a null pointer, but the cause was a false acknowledgement:
  `PublisherTest.aLateOutcomeOfTheOldIdentityIsNotTakenForTheNewOnesFirstBatch` gets one position twice without the guard.

Rereading the timers found a third, fixed in 6653682. A batch that was parked at a lost broker, and had been asked about while
still held, waited for its next backed-off question after its gap was filled. A loaded test meant to show this passed without
the fix, so a staged one was added that does not.

On real processes, pausing one of two broker-only nodes of seven gave a longest stall of 157 ms (`weft bench --rate 100000
--seconds 7`, tmpfs, 6653682, one trial, at a load of 52 from other work).

### What it costs

A lost payload takes one more round trip to replace. A broker whose process pauses for over 150 ms has its batches sent twice,
up to one window for each connection. The second copy takes disk space and no position.

## 120. The two seconds under a deaf leader

A soak had one acknowledgement of 2,007 ms after the root's leader stopped hearing the other nodes
([111](groups.md#111-groups-that-skipped-or-stayed-and-a-search-that-guessed)). We suspected the timeouts of `ShardRouter` and `Peers`. Neither showed up.
`StallTest.noPublisherWaitsForTwoFaultsToEnd` with `-Dweft.seeds=12` failed once in 432, at 2,378 ms, and traces of single publishers showed three causes,
all in the client. We cannot tell which of them the soak met.

1. The root stalls for about 600 ms. Every healthy broker then brings one slow outcome, and is left out for 2 s. The deaf
   one has brought none, so it looks the quickest and gets every batch. Now a broker that brings nothing ranks below a slow one.
2. The same outcomes raise the smoothed latency, and a batch is asked about only after six times that: 1.3 to 1.8 s. Now
   that does not count for a broker whose batches have been overtaken by much newer ones.
3. An open doubled its timeout with each attempt, even one that ended because the client had changed nodes. After two
   of those it gave the deaf node 2 s. Now only a timeout doubles it.

Simulated, six nodes, 280 seeds, a deaf leader alone or with any second fault. The worst of each run, in ms:

| | Median | 90% | Worst | Worst open |
| --- | --- | --- | --- | --- |
| `0098191` | 907 | 1,315 | 1,833 | 1,716 |
| Ranking alone | 859 | 1,251 | 1,774 | 1,717 |
| All three | 656 | 1,120 | 1,406 | 1,524 |

The worst of `StallTest.noPublisherWaitsForTwoFaultsToEnd`'s 432 is now 1,404 ms. A deaf leader is still heard, so it holds up the election for the 500 ms that it
takes to step down.

Our first test of "overtaken" was a fixed 200 ms. In the overload of `UnevenBrokersTest`, over 12 seeds, it raised the
share of batches resent from 1.5% to 2.3%. Asking also for eight usual latencies brought that back to 1.5%.

A cut-off broker could have stopped answering pings instead. That needs no new client, but a broker that wrongly thinks
itself cut off would shed its whole load. It was not built.

## 220. Slow leaders and broken links

### The problem

A leader or a shard's owner was replaced only when it fell silent. One that was slow set the tail for as long as that lasted, and a leader
that reached a majority but not everybody could stall publishers for seconds.

### Options

| Option | Result |
| --- | --- |
| The leader hands over when its commits are slow | Not built. It cannot tell its own fault from a busy machine or slow disks everywhere, so the lead would circle |
| Time the watchers' pings | Not built. At 20 a second, 2% loss shows less than once a second |
| Cheap suspicion at the leader, and then all voters measure each other for 300 ms | Chosen. The same round shows which links are broken |
| Standbys on the likely successor | Not built, and not measured. Four standbys take over side by side, and a slow successor would hold all shards |

### Slow nodes

`SlowNodeTest` with `-Dweft.seeds=4`, 1,000 batches a second, on a leader with all shards, a leader with one, and an owner. The ack p99
from one second in, in simulated ms, is usually 4.4 to 5.8. "Before" is one seed for each victim.

| | Disk | 30 ms | 2% loss | 200 kB/s | A fifth of the time running |
| --- | --- | --- | --- | --- | --- |
| Before | 5.2 to 5.5 | 67 to 98 | 10 to 23 | 5.2 to 740 | 22 to 23 |
| After, worst of 12 | 5.7 | 5.6 | 5.7 | 5.7 | 5.8 |

On separate two-core machines (`bench/machines`, 5 voters that are sequencers, 4 brokers, 30,000 messages/s, one run each), with the fault on the
leader. These are the ack p99 of single seconds, in ms. A usual second has 34, and they vary from 21 to 56.

| Fault | `2a076a4` | `17180cd` |
| --- | --- | --- |
| 30 ms of delay | 118 to 173, for as long as it lasts | A new leader after 0.6 s. Then 311, 132, 165, 87, and 22 to 54 from there on |
| 2% loss | Four of 13 seconds at 120 to 244 | A new leader after 0.5 s. 173 in that second, then 24 to 65 |
| 16 busy loops | 34 to 68 | 34 to 61 against 25 just before, and no hand-over |
| 50 disk operations a second | 24 to 35 | 30 to 50, and no hand-over |

So the aim of 1.5 times from one second in was missed there. After the delay the tail took 4 s to settle. We guess at cold code in the new owners, and then
again when the shards gather on the new leader 2 s later, but did not profile it. The busy loops stayed under the 5 ms that count as noise.
A capped link and a slow owner were only simulated.

### Stalls

`StallTest`, the worst of 30 seeds in simulated ms. The publisher's and the writer's own changes fall between these columns too.

| | Before | After |
| --- | --- | --- |
| Kill, pause | 25, 145 | 28, 150 |
| A minority, cut both ways or mute | 728 | 726 |
| A deaf minority | 1,002 | 851 |
| One node misses half or more of the others | 576 | 522 |
| Random links of a minority, each way | 2,715 | 852 |
| One zone of three, on 22 nodes (10 seeds) | Not run | 599 |

- A leader now falls silent when its echoes are overdue. By itself that took a deaf leader with f = 1 from about 580 ms to 245.
- A follower hung on copying an image from the old leader, so that the new one could commit nothing (2,936 ms).
- A standby that was cut off from the leader went cold, and took up to 1 s to take over. It now follows another voter meanwhile.
- A lone witness handed over to a voter that was as badly connected. The round of measuring replaced that rule.
- Links that break between two followers showed only in the watchers' reports, which now start a round.

### What we got wrong

- Committing the finding before handing over took up to 530 ms through a choked link. The successor commits it now.
- A pause that straddled both windows of another node's round made a finding. So did luck among equally lossy links. Now a node must have raised the
  suspicion itself, and its peers count with their worse window.
- On real processes a node that had just started was listed, later won an election, and handed over in the middle of the stall. Now only the leader and
  owners are listed for slowness, and a listed winner waits one timeout.

### The cost

The leader sends 500 pings a second under load, and a round takes up to 20,000 a second among five voters for 300 ms. Until an upgrade has
ended, nothing hands over for being slow or badly connected.

## Rare cases and their times, as of 0.6

A killed process can take 100 ms to close its sockets, since the kernel frees its memory first.

| Failure | Who waits | For what |
| --- | --- | --- |
| A relay or a reader's index server fails, or is slow | Its readers | They move to another, or from the last relay to the brokers. A slow one is left within about a second. Readers for which a server gathers a topic wait about 300 ms if it freezes, and up to 2 s if it is cut off from the cluster but not from them |
| The leader or a shard's node, or its whole machine, keeps its connections, but can take or open no new ones | Those who need a new one, such as a reader that opens | The nodes dial each other every few seconds. It loses the lead and its shards after about 10 s, if a majority of the voters can still connect |
| The leader or a shard's node is slow, by its link or its processor | Those who wait for it | The voters compare it with its peers, and it hands over within about a second. It gets shards again once it is quick, after 10 s or more |
| The leader or a shard's node answers the voters, but its links to others are cut, far thinner, or lose large packets | Those whose work takes such a link | The nodes at the other ends report it, and it loses the lead and its shards within about 2 s. It gets shards again once those links work |
| A node comes back without the `broker` role | Nobody | Its copies are made again, as if it were down |

If brokers of 0.3 lose power, and another program fills their disks before they start on this release, they cannot replay their journals. If that hits all copies of a segment, the log stops, and `weft status` names those brokers.
It goes on by itself once 16 MiB are free for each lane. `weft admin recover` refuses while such a broker runs.
