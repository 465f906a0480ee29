# An abort kept a seek

**Fixed.** Found by an independent test of transactions.

**How it showed.** The last commit was at 10. After `seek(50)` and an abort the reader went on at 50, and 40 orders had no output. After `seek(0)`, 10 had two.

**Cause.** The reader went back to what it counted as done, which a seek moves. It also kept the losses that a voided `seekToKept` had passed over.

**Fix.** It [keeps its last commit](../reader-in-transactions.md) for each slot. Slots that were sought ask their group again which losses it passes over.

**Test.** `ReaderModelTest`, which makes random calls beside a model. `GroupCommitTest.anAbortTakesBackTheLossesThatASeekToWhatIsKeptPassedOver`.

**Cost.** A number for each slot, and one question to the group after an abort that voids a seek.
