# After a switch, a name resumed past messages that a recovery had given up

**Fixed.** Found before release 0.6, while listing the facts that failing back must clear.

**Cause.** A recovery leaves a fact by which each such name goes back to its true count when it is next opened. A standby did not copy that fact, so its publisher skipped messages that are not in the log.

**Fix.** `CountsSetBack` is among `Pair.COPIED_FACTS`.

**Test.** `RecoveredNamesTest#norDoesItOnAStandbyThatHasTakenOverSince`.
