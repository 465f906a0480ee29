# After a second recovery, a name whose count is only a lower bound opens without consent, and repeats kept messages

**Fixed.** Found by an independent test of [the refusal of such names](name-with-lost-count-repeats-messages.md).

**How it showed.** Two recoveries gave up a name's lines from 50, and then from 20. Its count fell to 0, and `--resume` stored the first 20 again.

**Cause.** The count's upper bound left out all messages after the loss, though the first recovery had taken some of them out already.

**Fix.** That bound leaves out only messages that came after the earlier recovery.

**Test.** `RecoveredNamesTest.aSecondRecoveryLetsNoNameRepeatUntold` fails without the fix.

**Cost.** After a second loss, a name can need consent though its count is right.
