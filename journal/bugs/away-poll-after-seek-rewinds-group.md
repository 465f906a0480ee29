# A poll after a seek to the start erases the group's commits, though the application commits nothing

**Fixed.** Found by an independent test of [the fix for groups that never commit](model-group-without-commit-misses-tombstones.md), which had caused it.

**How it showed.** A new group's member committed 10, sought 0, polled and closed. The next member got all 10 again.

**Cause.** A first delivery commits the slots that stand where the assignment gave them. The assignment does not follow the member's own commits.

**Fix.** A slot counts as unmoved only if its last commit, if any, was there too.

**Test.** `LaterLossesTest.aPollAfterASeekToTheStartUndoesNoCommit` fails without the fix.

**Cost.** A member keeps one more position for each slot.
