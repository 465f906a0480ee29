# Streams committed a punctuator's output twice when its task changed hands

**Fixed** in 0.7. Found by an independent test of 0.6.

**How it showed.** A punctuator emitted an entry of its store and deleted it. Its thread stalled past `max.poll.interval.ms`, and another instance restored the task, found the entry and emitted it too. Both transactions were committed.

**Cause.** The transaction had no offsets, so the rebalance had nothing to wait for. On Kafka the successor waits as it restores, because the changelog's end lies beyond the open transaction. Here that end leaves staged records out.

| Option | Why not |
| --- | --- |
| Add the staged records to the end | After an abort no marker fills that gap, so the successor would wait for ever. A plain consumer that seeks to the end would skip records |
| Have `ListOffsets` wait for the partition's open transactions | The first plan. But the group's leader asks the same question for all changelogs as it assigns, and `TaskManager` commits nothing during a rebalance. Every rebalance would wait until the members' transactions time out |
| Have it wait only for threads that are no members | One stalled thread would stop the whole group's rebalance |
| **Hold back the assignment of those tasks** | Chosen, beside the wait for held offsets |

**Fix.** After each rebalance of a Streams group, its coordinator lists the application's open transactions. Streams names each after its process and thread, and a member shows both in its subscription and client id.
If a thread that is no member has staged records in a changelog's partition, members with that partition's number wait until the transaction ends. `OrphanedTasks` keeps no state, so a new coordinator does the same.

**Test.** `StreamsTakeoverTest`.

**Cost.** Each rebalance of Streams asks every shard once, and waits for its grant. A member that waits processes none of its tasks, for at most the other's `transaction.timeout.ms`.
As on Kafka, a transaction without offsets is not noticed if its first changelog record arrives after the successor has begun.
