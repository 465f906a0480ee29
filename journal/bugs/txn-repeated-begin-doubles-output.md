# A failed `begin` took the reader back untold

**Fixed.** Found by an independent test of transactions.

**How it showed.** A worker polled, and its `begin(reader)` timed out. It called `begin` again and committed. The group did not move, and 30 orders had 40 outputs.

**Cause.** A failed `begin` counted as an abort, which its exception did not say.

**Fix.** It leaves the reader alone. The reader also went back untold in two other cases, which [the same rule](../reader-in-transactions.md) ends: after polls between `abortAsync()` and its answer, and after an abort within a poll.

**Test.** `ReaderModelTest`, which makes random calls beside a model. `GroupCommitTest.anAbortInAPollsHandlerEndsThatPoll` and `afterAnAbortInAListenerThatPollGoesOnFromTheLastCommit`.

**Cost.** None.
