# After a noisy spell, late readers could delay publishers for as long as they ran

**Fixed.** A [review of replaced tests](../replaced-tests-0.6.md) found it.

**Cause.** Readers yield only to delays above the usual peak. That was measured only while they were idle or had yielded, so a high peak stayed for as long as they ran below it.

**Fix.** A delay that readers may have added to is still an upper bound of the usual one. It now lowers the peak, and cannot raise it.

**Test.** `BackgroundBudgetTest.noiseIsForgottenAlsoWhileReadersRunAtSpeed`. Eight seconds after stalls of 100 ms had ended, readers went on raising a delay of 1 ms to 30, with no limit.
