# `weft admin recover --accept-repeats` ignored that flag while the root had no leader

**Fixed.** Found by a review of [the refusal of names with lost counts](name-with-lost-count-repeats-messages.md).

**How it showed.** With `--accept-data-loss` too, the command recovered the voters and succeeded, though it had accepted no repeats.

**Cause.** The consent is a change at the root's leader, and only the branch that has one looked at the flag.

**Fix.** Without a leader the command fails before it changes anything, and says to recover the voters first. It does not wait for them, since a recovery of segments often has to follow, and the consent would not cover that.

**Test.** `RecoveryCommandsTest.aTokenThatCannotBeCheckedIsToldWhatWorks` fails without the fix.

**Cost.** None.
