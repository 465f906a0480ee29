# On a compacted topic, a conflict named a message that had been replaced before the call began

**Fixed.** Found by an independent check of recorded histories.

**How it showed.** A client was paused while it searched the archive for its key. Meanwhile the key was written again, and compacted. The conflict named position 10, where 12 had been acknowledged before the call.

**Cause.** The search read up to a fixed end. Compaction dropped the key's last message below that end, for a newer one beyond it.

**Fix.** A search for any message of a key reads on as far as compaction has got, as `untilEnd()` does.

**Test.** `OldConditionsTest.aConflictNamesNoReplacedMessageThoughCompactionOvertakesItsSearch`.

**Cost.** Such a search can read a little further.
