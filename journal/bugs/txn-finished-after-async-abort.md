# A reader was finished though its last transaction was aborted

**Fixed.** Found by an independent test of transactions.

**How it showed.** A job's last `commitAsync()` was aborted. `isFinished()` stayed true, and it ended with 20 outputs for 30 orders.

**Cause.** Only polls, seeks, commits and the calls that wait acted on an abort.

**Fix.** [Every call that tells the reader's place](../reader-in-transactions.md) does so first.

**Test.** `ReaderModelTest`, which makes random calls beside a model. `GroupCommitTest.aLossCanStillBeAcceptedOnceTheReaderHasShownThatItIsBack`.

**Cost.** Those calls throw while a commit is undecided or unknown. They read two more volatile fields, which was not timed.
