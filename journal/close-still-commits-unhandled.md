# A listener's commit in `close()` could still pass messages that were not handled

**Found by** an independent test of the fixes.

**How it showed.** With the manual's listener and work that throws once, a restart handled only 760 of 1,000 messages if the work ran in a parallel stream, and 16 if the loop had
sought one slot. Release 0.2 does the same.

**Cause.** [The first fix](clients-close-commits-unhandled.md) guessed from the list's iterator whether the work was done. A parallel or sorted stream takes all messages before any work begins,
and a seek of any slot forgot the list.

**Fix.** The guess is gone. In a close, `commit()` counts a poll only if a later poll or the application's own commit has shown it to be finished. That holds for
a handler's poll too, which may only have gathered the messages, and whatever was sought since (`Share.finishEarlierPolls`). A commit of a chosen position counts as before.

**Test.** `ReadingManualTest.aServiceWhoseWorkFailsSkipsNothing`, now also with a sorted stream, a gathering handler and a seek, and `aCommitInACloseCountsEveryPollButTheLast`.
The tests' orderly members now commit before they close, as the manual's loops do.

**Cost.** A member that commits only in its listener repeats its last poll after a close, until it adds a commit after its loop. A repeat is allowed, and a skip is not. It needs a new client.

**Tried and failed.** No guess can see work that fails after the list was read.
