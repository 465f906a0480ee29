# A limit for one broker deletes the whole log if its open segments are large, though the others have no limit

**Fixed.** Found by an independent test of [the rule for excesses](../excess.md).

**How it showed.** Three brokers held 30 MB in closed segments and 90 MB in open ones. A limit for one of them trimmed nearly all within 12 s.

**Cause.** The root learns a segment's size when it closes. Segments from before the limit then looked like a load that outran the moves.

**Fix.** The leader notes which segments are open when it first sees a limit. Their bytes count as having been there.

**Test.** `ExcessTest.segmentsThatWereOpenWhenTheLimitWasSetAreNoNewLoad` fails without the fix.

**Cost.** After an election, one round of segments waits for the moves too.
