# A 410's `position` skips kept messages if another topic's floor rises during the request

**Fixed.** Found by an independent check of a record of clients' requests. It is what [an earlier fix](ledger-410-position-skips-kept-topic.md) left.

**How it showed.** A GET named a kept topic, and one with a retention of a second. On busy cores up to a fifth of the 410s had a `position` past all that the first topic kept. Their `from` was right.

**Cause.** The search for the next kept message met a second loss, and nothing caught that. The answer then named the end of all losses.

**Fix.** `LossSearch` accepts each further loss and goes on.

**Elsewhere.** `weft read` names only `kept:` positions, and a refused open names the first position that any of the topics keeps. Java's `e.start()` had [a fault of its own](member-without-lease-skips-fetched.md).

**Test.** `GoingOnTest.aPositionPassesNothingKeptWhileAnotherTopicsFloorRises` fails without the fix.

**Cost.** One more read of the archive for each such rise.
