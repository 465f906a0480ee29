# After the advised `groups reset --to kept:0`, a group that has never committed misses later tombstones untold

**Open.** Found by an independent test of [the fix for such groups](model-group-without-commit-misses-tombstones.md).

**How it showed.** A group at position 0 was handed two values, and lost the tombstone of one. The operator accepted that with the reset which the error advises. The other's tombstone then went untold.

**Cause.** That reset is the same call as one to the start, after which a group counts as having seen nothing.

No fix has been tried. The two resets need to differ.

**Test.** `LaterLossesTest.aResetThatAcceptsALossAtPositionZeroAcceptsNoLaterOne` is expected to fail.
