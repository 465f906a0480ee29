# Dead publishers never expired while their shard moved more often than `publisher.expiry`

**Fixed.** An independent test of ordering suspected it from the code, and the simulator showed it. The same held for temporary names, so a daily restart kept every `Idempotency-Key` for good, and in the end opens were refused.

**Cause.** Only a shard's owner knew when it last heard from a publisher, so each generation counted from its own start.

**Fix.** An owner records how long the identities that it has never heard from have been silent, and the next counts on from there. [The options](../idle-marks.md) are apart.

**Test.** `ExpiryAcrossMovesTest`. Its cases with frequent moves and with restarts fail without the fix.

**Cost.** After a move, a record of 29 bytes for each silent identity in each round, and as much in checkpoints. At the defaults a temporary name gets up to 17 rounds in its day, and another publisher 5.
The first round comes after an eighth of the shorter expiry, or 75 s, so an owner that lasts less still adds nothing.
