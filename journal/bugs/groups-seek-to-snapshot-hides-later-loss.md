# A seek to a snapshot after a `TrimmedException` skipped hidden messages beyond it

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A reader was told to go on at 1, and sought to its snapshot at 11. Messages 11 to 50 had expired too, and it passed them in silence.

**Cause.** Any seek to `e.start()` or beyond accepted every floor.

**Fix.** Only a seek to exactly that position does.

**Test.** `AcceptedLossesTest.aSeekBeyondTheToldPositionAcceptsNoLoss`.
