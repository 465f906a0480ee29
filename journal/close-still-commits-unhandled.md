# A listener's commit in `close()` can still pass messages that were not handled

**Found by** an independent test of the fixes.

**How it showed.** With the manual's listener and work that throws once, a restart handled only 760 of 1,000 messages if the work ran in a parallel stream, and 16 if the loop had
sought one slot. Release 0.2 does the same.

**Cause.** [The first fix](clients-close-commits-unhandled.md) tells from the list's iterator whether the work is done. A parallel or sorted stream takes all messages before any work begins,
and a seek of any slot forgot the list.

**Fix, in part.** A seek no longer forgets the list. The commit stores where each slot was before that poll (`Share.finishEarlierPolls`).

**Open.** Work that fails after the whole list was read. The client sees the same calls whether that work has succeeded or not, and if it has, the commit is promised to count.
So only the application can tell, by committing a chosen position.

**Test.** `ReadingManualTest.aServiceWhoseWorkFailsSkipsNothing` with a loop that seeks. `ReadingManualTest.norDoesOneWhoseStreamTakesAllMessagesBeforeItsWorkBegins` is expected to fail.

**Tried and failed.** Never counting the last poll in a close was built and undone. It skips nothing, but every member that commits only in its listener, as the manual of 0.2 shows,
repeated a poll at each orderly stop. That broke two promises, `RebalanceTest.membersThatCommitOnlyWhenKeysAreRevokedSeeEachMessageOnce` and the audit's members.
