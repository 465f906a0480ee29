# Two pieces of advice in the manual did not work

**Found by** an independent test that followed up suspected faults.

**How it showed.** `seek(position())` repeated 517 committed messages. `commitAsync(message.position() + 1)` in a handler threw `IllegalArgumentException`.

**Cause.** `position()` is that of the lowest slot, and a seek moved all slots there. A handler's message counted as reached only after the handler had returned.

**Fix.** A seek to what `position()` has just returned, after a poll, moves no slot back behind its commit ([later change](seek-to-last-commit-ignored.md)). Nor does one that follows a `TrimmedException` ([later change](trim-seek-skips-dropped-work.md)). A message counts as handed out when the handler gets it.

**Test.** `ChosenCommitTest.seekingToItsOwnPosition`, `ChosenCommitTest.aHandlerCanCommit`, `ReadingManualTest`.

**Cost.** A program that wants those two seeks to move all slots back must call `seek(reader.slots(), position)`. It needs a new client.

**Tried and failed.** Treating every seek to the current position as a restart was rejected: `seek(0)` after `open()` must rewind all slots, also when the lowest is at 0.
