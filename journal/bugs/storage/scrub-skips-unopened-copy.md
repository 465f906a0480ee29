# The scrub passed over a copy that it could not open

**Found by** a review of what the scrub and the journal make of errors.

**How it showed.** In the simulator, two opens in a row failed, as when file handles run out. The damaged copy whose turn it was went on counting until the next round, which takes 18 hours a TiB.

**Cause.** An error that said nothing about the copy ended its check, and dropped a reader's complaint about it too. The scrub skipped four copies a second while that lasted.

**Fix.** The check is tried again. It fails in this way only while the disk's probe fails too, and a broker whose probe keeps failing stops counting as a holder.

**Test.** `HiddenDamageTest.aCopyThatCouldNotBeOpenedForItsCheckIsNotLeftToTheNextRound`.

**Cost.** None.
