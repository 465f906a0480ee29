# When all voters were short of processors, the lead kept changing

**Found by** the audit on four cores, where it changed 158 times in 7 minutes ([380](../../fault-tests.md#380-auditing-what-happens-at-the-trim-point)).

**How it showed.** In the simulator five voters each stop for 400 ms in about 900, out of step. In the minute after the first 30 s the lead changed 14 times, though no voter would lead any better. It cost time: no wrong answer was seen.

**Cause.** A voter stood for election after at most `root.election.timeout` of silence, though it was as often silent itself. The back-off for leaders in quick succession ended as soon as one had lasted 5 s.

**Fix.** A voter measures its own stalls (`PauseDetector`). After three of 75 ms or more within 15 s, it allows its peers twice the third longest, up to 2 s: as a follower, as a learner, as a leader that waits for echoes, and before it replaces a silent connection. A voter that runs well waits no longer than before, so a leader that is starved alone is still replaced.

**Test.** `StarvedVotersTest`. With stalls of 400, 600 and 900 ms, three and five voters and three seeds each, the lead changed at most once in a minute.

**Cost.** While most voters are starved, and for 15 s after, a frozen leader is replaced after up to 2 s. One that has ended is replaced at once. Nodes that stall for longer than `failure.timeout` are still declared dead and join again. The audit's run on four cores was not repeated.

**Tried and failed.** At first the stalls were forgotten when a voter started again from the leader's image, which starved voters often do. With stalls of 600 ms the lead then still changed 30 times a minute.

## When only the leader is starved

**Found by** `bench/uneven --scale 16 --shares 0.3:8,0.64`, with its 16 cold JVMs held to three cores ([placement](../../placement.md#when-processors-are-short)).

**A wrong guess.** We had every simulated thread wait for a processor, by chance and for 10 to 300 ms on average. The lead changed twice at most, since the fix above covers that.

**Cause.** A fair scheduler runs a thread that mostly sleeps at once. So followers saw no stalls of their own, and only the leader was late, with its cold code and its shards. Each election
moved four shards to standbys that were still loading, for up to 5 s. Two seconds later they were gathered on the new leader, which made it late. A leader that had been found slow kept winning
elections and handing over. The back-off began at the fourth leader, and was forgotten once one had lasted 5 s, however late it was.

**Fix.** One count of changes that did not help, which is forgotten only when a leader has been *punctual*. It lengthens the voters' patience, and stops every move that rests on suspicion.
A leader whose process ended does not count, nor one that is elected again: counting those slowed ordinary failovers soon after a start.
Nor does one that was never late before it fell silent. At first it did, and from the third clean pause in a row the lead stayed with the paused node, which `RollbackWithClocksTest` found. The runs below are from before that correction.

| One run each, on a busy machine | Leaders | Takeovers of shards | Acknowledged a second, of 15,405 and 32,865 offered | Longest stall of a reader | Acknowledged, and not read by the end |
| --- | --- | --- | --- | --- | --- |
| Before | 26 | 58 | 37 and 7,747 | 28 and 21 s | 27,396 |
| After | 4, three of them at the start | The first 4 | 3,739 and 5,506 | 9.6 and 0.9 s | 0 |

Both runs offered several times what those cores can carry, so both ended with a backlog, which the benchmark gives up and counts as unknown: 286,716 and 213,808 messages.
At a load that fits (`--shares 0.04:20,0.1:10`), the run before had 19 leaders, a stall of 30 s and 10,572 unknown outcomes. The run after had 7 leaders, 5 s and none.
One run with the correction had 14 leaders, seven of them at the start, a stall of 23 s and 10,708 unknown outcomes. Other work kept that machine's load at 140, against about 40 before, so it does not compare.
The lead settled after five changes in 8 s. One shard then took 18 s more to load, and got two new generations meanwhile.
Side by side at a load of about 100, the builds without and with the correction had 9 and 13 leaders, stalls of 18 and 21 s, and no unknown outcome.
In `StarvedVotersTest`, whoever leads stalls for up to 0.4, 0.9 or 2.5 s. The lead changed 13 to 15 times a minute, and now once at most.

**Cost.** While the lead churns, and for 15 s after, a frozen leader is replaced after 0.5 to 4 s.

## Still open: every node stalls for seconds

Eight simulated nodes each ran only for a part of every period, out of step with the others, for 90 s. About 3,600 batches were offered.

| Running, of each period | Acknowledged | Longest wait | Lost | Unknown |
| --- | --- | --- | --- | --- |
| 100 of 400 ms | 3,471 | 2 s | 0 | 0 |
| 100 of 1,000 ms | 3,406 | 11 s | 0 | 0 |
| 30 of 1,000 ms | 3,428 | 24 s | 0 | 0 |
| 200 of 2,000 ms | 1,076 | 86 s | 868 | 573 |

The length of the stalls matters more than the share of a processor. Each hop waits for its node's next turn, and the delivery timeout runs out. The backlog was gone at most 2.2 s after
the stalls had ended, so this does not feed itself as [a starved client](../../starved-client.md) did. `StarvedVotersTest.soDoNodesThatAllStallForSecondsAtATime` is expected to fail.

With the [gate for remedies](../../remedies.md), the last row has 2,954 acknowledged, a longest wait of 48 s, 1,019 lost and none unknown. No node is declared dead, and no role moves. What is left is the wait at each hop.

## Real nodes that starve for longer than the timeouts

At a7218596, three nodes had the lowest priority on one core, beside their clients and two busy loops, for 55 s. Native, conditional, HTTP and Kafka clients were recorded for two minutes.
Of the native messages, 14,449 were acknowledged, 2,914 reported lost and 640 unknown. An independent checker found no false outcome and no wrong read.
It did report that the cluster was not healthy again in its time. The nodes still had their low priority then, beside other work, so this run says nothing about how soon a cluster recovers.
