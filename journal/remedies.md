# How are the leader's remedies kept from feeding each other?

## The problem

Release 0.6 stalled 450 brokers of one core for 6.5 s when they lost a rack, with [three changes of leader](five-hundred-machines.md), where 0.4 had taken 0.7 s on other hosts.
Seven classes each applied a remedy, with a brake of their own or none. Work took no time in the simulator, so it could not show one remedy causing the next.

## What the machines showed

These are single runs on 500 separate machines. [Their page](machines-of-0.7.md) has the questions.

| Code and load | Slowest ack after the rack, ms | After the leader | Running nodes declared dead | Changes of leader with no fault |
| --- | --- | --- | --- | --- |
| 0.4, after a calm step | About 550 in the median client | | | |
| Before, on the same hosts | 762 in the median client, and 1,352 | 385 in the client at 90% | 127 | 2, both hand-overs for slowness |
| With the gate, after an overload | 868 | 774 | 2 | 0 |
| With the gate, after a calm step | 541 in the median client, and 967 | **1,581** | 21 verdicts on two nodes | 0 |
| The same run, when a second rack had been paused for 10 s and came back | **5,505** | | | **3** |

So the 6.5 s did not come back, and no change between 0.4 and 0.6 was found that explains them. The run that had them began with a backlog, and had written more than its `retention.bytes`. So the last row's cause would fit, but there is no profile to show it.

| Finding | Evidence | Remedy |
| --- | --- | --- |
| Brokers pause, and two watchers were enough after 250 ms | 1,416 pauses, of 162 ms at the median, 656 at the 99th percentile and 1,061 at most | A verdict that nobody waits for takes a round's time |
| The leader has the most packets, and is now and then slower than idle voters | One hand-over came while the nodes joined | Slowness must outlast a round |
| Each verdict was a command, and a change of members for every writer | 23 verdicts in 0.7 s. Each of two brokers spent about 50 ms on its rings | Rounds, and rings that outlast deaths |
| Two brokers could not be reached by the same watchers all along | A verdict every 10 s, and a join at once | A plain node that answers the leader is spared |
| `ExcessWatch` tried every broker with room, in every group of every broker over its limit, in each tick | 690 of 1,917 samples of the voters' threads around the three elections | Bit sets |
| A new leader's first two seconds | 0.8 s of its thread, in cold code, and the shards' owners stood at the bottom of the tree | It tells the owners itself. That this was the 1,581 ms is a guess |

The last three remedies came after these runs.

## The work, counted

At 450 brokers, with about 6,000 open segments. The times are of compiled code, on a busy machine.

| Work | Where | Before | Now |
| --- | --- | --- | --- |
| A rack's verdicts | Every voter | 23 commands, each with a pass over the open segments | One pass for a round, of which a rack takes two or three |
| Ten copy sets after a change of members | Every writer | 1.3 to 1.6 ms | 0.01 to 0.04 ms. The choices were equal in 200,000 random cases |
| Encoding a lot of changes | Every parent in the view's tree | Once for each of 16 children | Once |
| The excesses of 225 brokers that have too few takers | The leader, ten times a second | 175 to 556 ms, and 3 s the first time | 3 to 27 ms, and 0.36 s. The result is the same |
| Changes of the view for a rack | Every node | About 2,500 | The same |

Closing a rack's segments in one change of the view was not built. Each node would still have to mark the same 900 segments, and applying changes was under 2% of a broker's samples.

## The gate

`Remedies` has one backoff and one measure of a round's time. [The manual](../docs/internals/membership.md#one-gate-for-remedies) has the rules. It replaced `ShardFailover`'s memory of moves, the planner's calm with its bursts, the backoff of hand-overs, and `isChurning`.

The chance that some node pauses grows with the cluster, and so does a verdict's cost, while its use falls. So a round's time goes by the number of members. It is not measured.
A remedy counts as in vain only if its suspect is back within the longest patience. Otherwise each long pause, as in `bench/failover`, would slow down the next failover.

| In the simulator, one run each | Before | With the gate |
| --- | --- | --- |
| 450 brokers, 70% busy, with 4.5 pauses a second among them: running nodes declared dead in 15 s | 25 | 0 |
| The slowest ack after the rack, and after the leader, ms | 968, 880 | 776, 952 |
| 32 overloads of thin links: verdicts, changes of leader | 42, 46 | 25, 48 |
| One of 12 nodes pauses for 600 ms in every 1.5 s: its incarnations in 22 s | 8 | At most 5 |

The slowest acks at 450 come 6 to 8 s after the rack, when repair has begun on full cores. `weft-testing/simulate --lost-rack 450` with `-Dweft.measured=1` repeats that run.

`bench/failover` ran in turn with 0.6, three times with two trials, but at a load average of 200 to 430, and beside other work on the same four cores. So it shows no more than that nothing takes seconds longer.

| The publishers' stall, ms | 0.6 | With the gate |
| --- | --- | --- |
| A shard's owner is killed | 109 to 273 | 115 to 572 |
| It is paused | 27 to 143 | 62 to 279 |
| The leader is killed | 441 to 1,319 | 641 to 1,558 |
| It is paused | 418 to 1,153 | 772 to 1,751 |

The one run whose logs were read had begun with three leaders in 2 s, so the lead counted as churning. A frozen leader's verdict then waited for the patience a second time, which is mended. The rest of the difference is not explained, and needs an idle machine.

## What stayed outside the gate

- **`ElectionTimeout`.** Followers have no leader to ask. Its doubling is an input of the gate.
- **`StalledRoles`' doubling.** It is a deadline for one shard's loading. As a remedy in vain it would hold back the very repair that such a shard may wait for.
- **The time for which a slow node stays listed.** It must outlast the leader that hands over, so it is in the view.

## What we got wrong

- We took the leader's work on verdicts and closings for the cause. Its thread was busy for a third to a half of a core after the rack, and no election followed.
- A case had to stand without a break. Reports of watchers that are 150 ms away are fresh only now and then, so a dead node stayed up for good.
- Any change of members excused a slow leader, so one node that kept restarting excused it for good. And verdicts in vain kept broken links from being heeded, which may be their cause.
- The first simulated brokers paid for every byte as for a batch's, so the index cost as much as the load. Now a frame is weighed by the batches that it stands for.
- [More patient voters](alternatives/more-patient-voters.patch) had 26 changes of leader in place of 39, in eight overloads of thin links. But they acknowledged 98,000 messages in place of 147,000, so [the links are the cause there](bugs/order-even-overload-moves-roles.md).

## What it costs

- From 32 nodes on, a frozen node with no shard is declared dead up to 2 s later. So its repair begins that much later, and so does the move of its Kafka partitions and archive jobs. A slow leader stays as much longer.
- After remedies in vain, a frozen node is replaced up to 2 s later, and repair begins up to 30 s later.
- While a node is listed as slow, shards are not gathered, so an acknowledgement takes one more round trip.
- A new leader begins with no backoff but that of the elections.

## What stands in the way

A leader's periodic work shares the thread of its beats, and some of it still goes through all open segments or all groups: the status, `closeMisplaced`, `StalledRoles` and each page of an inventory. None had over a tenth of the leader's samples.
A new leader runs cold code while 460 nodes connect to it. Allowing a large cluster's leader a longer silence was not tried.
