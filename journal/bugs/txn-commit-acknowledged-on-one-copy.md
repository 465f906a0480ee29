# A commit was acknowledged although its messages had lost a copy

**Fixed in 0.7.** Found by an independent test of transactions.

**How it showed.** With two brokers and f = 1, one died with its disk while a transaction was open. Publishes were refused, and the commit returned.

**Cause.** Copies were counted when a batch was staged, which can be a day before the commit.

**Fix.** If any of a transaction's segments is no longer open, its shard asks the root's leader whether all have enough copies, machines and racks. The commit waits until they do. Repair takes those segments first, and without `repair.delay`.
A transaction whose commit is kept waiting does not time out, since Spring and Flink would pass over its records.

**A wrong first version** had the leader refuse as unavailable. The node's own retries then hid that cause behind "the shard did not answer".

**Test.** `WaitingCommitsTest`.

**Cost.** One question to the root for a commit that has a batch in a closed segment, and nothing for the others. After a broker's loss, commits with batches there wait for a copy of those segments. It needs format 7.

`weft bench transactions --workers 8`, with three nodes and the client on four cores of a very busy machine, gave 338, 154 and 285 commits a second on 0.6. In turn with those, a build with this round's fixes gave 145, 243 and 327. The noise is larger than any difference.
