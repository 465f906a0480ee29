# Can one judge of progress replace five?

**The problem.** Five classes each asked whether a role that answers is doing its work. Each had its own clock and its own idea of "not moving". One counted wall time, so a leader that had not run blamed its voters.

**The answer.** `ProgressJudge` has the one rule. A role reports what is done and what is due. It has stalled for as many checks as it has not reached what was due at the first of them. Checks are counted, and not time.

| Role | Done | Due | Checked | Remedy, and where it is decided | Before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| A voter's disk | Entries stored | The log's end at the leader's last tick | Every 0.5 s | It counts as absent, and a leader hands over. `StalledRoles` | 5.5 to 6 s | 5 to 5.5 s |
| A shard | Slices granted | One more, while a segment waits to close | Every 0.5 s in which the root commits | A new generation. `StalledRoles` | 2 to 4 s, then after 4, 6, 10 and 18 | 2.5 to 3 s, then after 4, 7, 13 and 25 |
| The leader's links | Entries committed | One more, while any waits | Each tick | It steps down. `Leader` | 1.5 s | The same |
| An indexer | Its position | One more, while it is late | Every 5 s | Its shards move. `IndexerWatch` | The second check | The same |

Those times follow from the code. A shard that stays stuck through three generations now gets longer for the next, since its time simply doubles.

## What did not fit

- **One policy for all.** A leader whose entries do not arrive commits nothing, so the root's work never begins on it, and the remedy has to be Raft's. An indexer is moved only if another node can read on from its position, which is a call of the topic index. Both use the judge, and keep their evidence.
- **`StallWitness`** has no measure of progress. Brokers and shards tell it that a call has stalled, and it finds out which end of the link is at fault. It runs on every node, since the leader may be the suspect. It stays as it was.
- **`HungLoops`** waits on a task that it has given a thread. Reporting that as a count would be longer than it is.

So the four classes went, with their three time constants and two of the three clocks. The code is only about 20 lines shorter, where a review had hoped for 500: most of it was evidence and remedies, and not judging.

## Who is blamed, as of 0.6

A process that finds its incarnation ended joins again. If that keeps happening, it waits longer each time, so a half-broken node disturbs the cluster less and less. For a verdict of death, the leader's word alone is enough after a much longer silence, since a shard's owner that cannot reach the leader is of no use.

A watcher that hears nobody at all suspects itself first. One that keeps running late allows its peers a quarter of the time that it has lost in the last 15 s, up to eight timeouts. Voters do the same for their leader.

A leader whose own work fills its link [is listed as slow](bugs/order-even-overload-moves-roles.md). Only a few nodes can be listed at once, and the lead never moves back by itself, so nothing flaps. A node that is quick again yields its place to one that bore its work well before it became slow.

A leader whose beats reach the followers while its entries do not cannot even hand over. It steps down, and lets the others stand first.

A voter, a shard or an indexer can also answer, and yet not do its work. Each reports what is done and what is due, and one rule (`ProgressJudge`) says for how many checks it has stalled.
A stalled voter counts as absent, a shard gets a new generation, and an indexer moves if another node can read on.

The leader first takes shards off draining and slow nodes. It then splits, merges and moves them as an operator has asked, and last it balances them by number and by load. A shard that moves on a false alarm makes the leader wait longer before the next suspicion.
