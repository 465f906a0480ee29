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
