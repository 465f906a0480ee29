# A slow reader of one busy key of a compacted topic never reached its end

**Fixed.** Found by reading the fix that [moves a reader's end](groups-key-value-recipe-loses-overwritten-key.md). No release has it.

**How it showed.** The key was overwritten and compacted between any two polls, and `isFinished()` stayed false.

**Cause.** A reader of one key reads files wherever there are any, and each answer moved its end again.

**Fix.** Once its end has moved, it reads the log, as other readers do.

**Test.** `CompactedEndTest.aReaderThatIsSlowerThanCompactionStillFinishes`.

**Cost.** That last stretch is scanned.
