# A seek back to the last commit was ignored if `position()` had just returned that number

**Found by** an independent test of the clients. Release 0.2 does not have it.

**How it showed.** A sink read `position()` for a gauge, just after it had gained keys that stood at its own last commit. Its save failed, so it dropped its batch and sought to that commit.
Its own keys did not move, and 513 of 1,000 messages were never saved. A standby's listener that sought to the number last returned got `IllegalStateException`.

**Cause.** [An earlier fix](small-reader-faults.md) took every seek to that number for `seek(position())`, which only carried on. It remembered the number until the next poll's end.

**Fix.** The two calls cannot be told apart, so the seek does what is safe for both: slots that are ahead go back to the position, but not behind their commits. The number is forgotten when a poll begins.

**Test.** Both cases of `SeekToToldPositionTest` failed before.

**Cost.** `seek(position())` repeats what a member has not committed in slots that are ahead, as release 0.2 did. A replay of committed messages from that very number still takes `seek(reader.slots(), position)`.
