# If the others had room for nearly all of a broker's excess, none of it was moved

**Fixed.** An independent test of the operator's tools saw it once, and lost 82% of the log.

**Cause.** The trim waited only if the whole excess fitted elsewhere.

**Fix.** [Only the part that does not fit is trimmed](../excess.md). A broker over its limit now fills the others to fifteen sixteenths of theirs.

**Test.** `ExcessTest.onlyWhatDoesNotFitElsewhereIsTrimmed`.

**Cost.** Some more moves in a log that is near its limits.
