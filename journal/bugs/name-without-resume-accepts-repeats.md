# `weft publish --name` without `--resume` accepted repeats unasked, after a recovery had lost the name's count

**Fixed.** Found by a review of [the refusal of such names](name-with-lost-count-repeats-messages.md).

**How it showed.** After such a recovery, the command opened the name with no consent, even on an empty input. One open lifts the refusal for good, so a later `--resume`, or a program, would have gone on from the low count untold.

**Cause.** A run that does not resume has no use for the count, so the command accepted repeats for it. But the consent belongs to the name, and not to the run.

**Fix.** Only `--trust-input` accepts them, as the manual says.

**Test.** `RecoveryCommandsTest.withEveryDiskLostThePlanNamesTheLossAndATrimOfAllGoesOn` fails without the fix.

**Cost.** A command that uses a name only to fence needs that flag once after such a recovery, as a program does.
