# A group that a reset created was not told of messages hidden after the reset

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A reset created a group. Then 50 messages were published and expired. Its first reader passed them in silence.

**Cause.** The reset stored only that marks were pending, and the first reader accepted all that was hidden when it opened.

**Fix.** A reset leaves a `PendingReset`, which [the next member completes](../pending-resets.md). It accepts only what was hidden at the reset.

**Test.** `ResetToKeptTest.itIsToldOfWhatWasHiddenAfterTheReset`.

**Cost.** A reset stores up to 258 more marks, and one for each of the group's topics.
