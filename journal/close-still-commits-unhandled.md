# A listener's commit in `close()` can still pass messages that were not handled

**Found by** an independent test of the fixes.

**How it showed.** With the manual's listener and work that throws once, a restart handled only 760 of 1,000 messages if the work ran in a parallel stream, and 16 if the loop had
sought one slot. Release 0.2 does the same.

**Cause.** [The first fix](clients-close-commits-unhandled.md) guesses from the list's iterator whether the work is done. A parallel or sorted stream takes all messages before any work begins,
and a seek of any slot forgets the list.

**Open.** No guess can see work that fails after the list was read. The sure fix is never to count the last poll in a close, which makes a member that commits only in its listener
repeat a poll at every orderly stop. That choice has not been made yet.

**Test.** `ReadingManualTest.norDoesOneWhoseStreamTakesAllMessagesBeforeItsWorkBegins`, which is expected to fail.
