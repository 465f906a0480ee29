# A replaced worker's commit ended unknown at once

**Fixed in 0.7.** Found by an independent check of clients' records.

**How it showed.** A commit's connection broke, and another program opened the name and committed before the first asked again. It got `OutcomeUnknownException`, though the cluster answered.

**Cause.** The shard kept only a name's last commit.

**Fix.** A transactor keeps how its last eight epochs ended: the last commit of each, and the transaction that was aborted. Epochs that ended by their own abort are dropped first, so a successor's aborts push no predecessor out.

**Test.** `TransactionTest.aReplacedProgramIsToldTheOutcomeOfItsLastCommitHoweverItsSuccessorHasGoneOn`.

**Cost.** Up to 1.3 KiB more for a transactor, in memory, and a field in checkpoints. A program that was replaced more than eight times ago is still told nothing.
