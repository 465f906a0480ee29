# With the manual's listener, an exception in the loop committed past messages that were never handled

**Found by** an independent test of the clients.

**How it showed.** The work failed at the 11th of a poll's 1,000 messages. The exception closed the reader, `onRevoked` committed, and 990 were never handled.

**Cause.** In `close()`, `commit()` stored all that the last poll had returned, and the listener could not know that the loop had been left half way.

**Fix.** The list that a poll returns notes whether it has been gone through (`PolledMessages`). In a close, `commit()` leaves that poll out if an iteration was left early, or if none has begun.

**Test.** `ReadingManualTest.aServiceWhoseWorkFailsSkipsNothing`, for six kinds of loop. Its other tests check that an orderly close repeats nothing.

**Cost.** A program that commits only in its listener, and reads the list by index or stops a search in it early, gets its last poll again after a close. Work that fails after the whole list was read or copied cannot be seen, so the manual says to commit a chosen position there. It needs a new client.

**Tried and failed.** Never counting the last poll in a close was rejected: members that commit only in `onRevoked` would repeat a poll at every orderly stop.
