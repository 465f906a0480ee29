# After the advised `groups reset --to kept:0`, a group missed later tombstones untold

**Fixed.** Found by an independent test of [the fix for groups that never commit](model-group-without-commit-misses-tombstones.md).

**How it showed.** A group was handed two values, and lost the tombstone of one. The operator accepted that with the reset which the error advises. The other's tombstone then went untold.

**Cause.** That reset was the same call as one to the start, after which a group counts as having seen nothing.

**Fix.** `resetToKept` with a position keeps [the mark of what the group has seen](../first-deliveries.md). `--to start` is the new `resetToStart`, which does not.

**Cost.** A program that begins anew with `resetToKept(group, 0)` is told if tombstones go before its group reads again.

**Tests.** `LaterLossesTest.aResetThatAcceptsALossAtPositionZeroAcceptsNoLaterOne`, `norDoesOneOfAGroupThatHasCommitted` and `aResetToTheStartBeginsAnew`.
