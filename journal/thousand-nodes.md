# What grows with a cluster of 1,000 nodes?

## The problem

The last try on 1,000 machines [did not form](many-machines.md#340-why-725-nodes-did-not-form). On such machines packets cost processor time, and the first one on a path that has been idle for 30 s can take seconds.
So we counted each node's frames by kind in the simulator: five voters, a sequencer for 40 nodes, 20 racks, a client with a reader for 16 nodes, and 8 small batches a second for each node.
Simulated work takes no time, so this shows counts and waits, and not whether a core suffices. Each figure is from one run.

| Before the changes, under that load | 250 nodes | 1,000 |
| --- | --- | --- |
| The leader's frames a second | 11,600 | 30,000 |
| Of those, proposals, each with a reply | 1,900 | 8,200 |
| Its connections | 231 | 825 |
| The view's news for a usual broker, kB/s | 10 | 38 |
| For a voter, which passes it on | 157 | 688 |
| A usual broker's frames a second, of which 240 are pings and their answers | 307 | 337 |
| A client's connections | 415 | 1,293 |
| Slowest ack after a lost rack, and a lost leader, ms | 136, 163 | 298, 179 |

## What changed

*Cold* runs delay a path's first frames by 300 ms on average, exponentially distributed. In the one with 1,000 nodes, paths to voters and sequencers were exempt, as `bench/machines` keeps them awake.

| Found | Change | Result |
| --- | --- | --- |
| Each join made every writer choose its replicas again, and a follower 2,048 changes behind got the whole view again | Joins are taken in lots of 2 s. As many changes are kept as the view has segments | Until 1,000 had formed, a usual broker got 0.5 MB of news in place of 2.3. But the later run was cold, and so slower |
| Each join gives some nodes new watchers, whose first pings are late | Beyond 64 nodes, a first answer may take 32 timeouts | 250 cold nodes formed with no false verdict, where there were 30 |
| In repair, brokers asked the leader 3,300 times a second what had become of segments | Each waits for 1.6 ms a member between such questions | Not measured by itself |
| Connections that are kept for a failover lie idle | TCP's keepalive begins after 20 s | Not measured. The simulator has none |

The cost: a node that dies before any watcher has heard it is declared dead after 4 s.

**Not built: a view without other nodes' open segments.** We had expected it to be the main cost. At 38 kB/s it is not, at this load, and shards and index servers need all of it.

## What is left

With the changes, 1,000 cold nodes formed in 1.7 s. **They miss the aim of no stall over 1 s.** A lost leader cost 165 ms for an ack, but a lost rack 1,245, and 1,979 for a delivery.
With no fault, deliveries took up to 2,786 ms. Nearly all new paths then lay between a client and a broker, so a real run should keep those awake too.
With those exempt, the slowest ack took 1,017 ms with no fault, 1,499 after the rack and 184 after the leader, and deliveries no more than 1,508.
The model is too harsh there: only frames wake a path, though a writer connects to its spares' replicas ahead of need.

Most of the leader's frames are for proposals, about 350 a second from each shard however little it orders. So use few shards.

## On real machines

### First question

Written before the run. The simulator gives work no cost, and one machine cannot run 1,000 JVMs. Paths go cold only beyond 256 machines, so 300 is the least that shows them.
What do 48 brokers with one core carry, which is the baseline? Do 270 carry as much each, through a lost rack and a lost leader? And do 1,000 nodes form when those machines run several each?

At 516c06e5, 48 brokers carried 6,000 messages a second each within a p99 of 128 ms, and 10,000 within 208, where they were 89% busy. 271 formed in 11 s, and carried 8,000 each within 203 ms. The leader used half a core.
That left nothing for several nodes on each machine to show, so it was not run. In the step with the faults one client of 18 lost 61% of its processors from the start, and waited for up to 18 s. The others had a p99 of 211 to 263 ms.

### Second question

Written before the run. Do 1,000 machines form, carry 80% of that for each broker, and lose a rack and the leader with no stall over 1 s? The last release formed on 300 and not on 1,000, so no smaller cluster can say.

**The request was refused: no more than 500 machines were to be had.** So the question for those is narrower. Do 450 brokers still carry as much each, and what do a lost rack and a lost leader cost them?
And the rehearsal is worth running after all: do 1,000 nodes form and get over both faults, when two share each core?

**450 brokers did both.** [The table](scale-of-0.4.md#do-hundreds-of-brokers-work) is of 516c06e5. The leader took 0.6 of a core and sent 21 MB/s at 3.6 M messages a second, so nothing central was near a limit.
The p99 doubles from 48 brokers to 450. The larger cluster's machines were busier at the same rate, 83% against 68%, with more of their time stolen, and the wait for ordering grew from 10 to 18 ms as rounds are paced by the cluster's size.
Live nodes were declared dead 53 times while they started on their one core, and 12 times under load. Each joined again. Five seconds after the rack's loss the lead changed hands once unasked, which cost 520 ms.

**1,000 nodes formed in 32 s,** as 988 brokers on the same 450 cores. That shows that the root copes, with 0.6 of a core, and nothing about speed: two or three cold JVMs kept each core 72 to 96% busy, and live nodes were declared dead 820 times.
At 900,000 messages a second the p99 was 5.4 s at first, and 367 ms in a usual second once the code was compiled. A rack of 56 cost 4.7 s, and the leader 885 ms. There was no violation, and no lost or unknown message, among 65 M.
