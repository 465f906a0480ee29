# A restarted Streams program waited for its own transaction

**Fixed in 0.7.** Found by an independent try of [the fix that made new owners wait](report-spring-skips-input-at-rebalance.md). No release has it.

**How it showed.** Streams was killed between its offsets and its commit, and started again. It did nothing until that transaction timed out.

**Cause.** Its assignment waited for the transaction. Streams opens its id again, which would have aborted that, only once it has a task.

**Fix.** A thread that joins as a new member has given up whatever it had open. So the coordinator aborts that transaction before it hands out any task, if it is the same user's.
Merely not waiting for one's own would still block two threads that swap their tasks.

**Test.** `StreamsTakeoverTest.aThreadThatStartsAgainDoesNotWaitForItsOwnTransaction`.

**Cost.** None measured. kafkajs also opens its id only with its first transaction, and nothing links that id to its member. After such a crash it waits for `transactionTimeout`, which is a minute by default.
