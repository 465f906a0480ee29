# Under a quota, `weft publish --if-unchanged-since` lost lines instead of slowing its input

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** Of 5,000 lines under `publish.rate=100KB`, 2,130 timed out.

**Cause.** Calls began as fast as lines were read, and each one's timeout ran from then.

**Fix.** `ConditionalLines` uses the `InputWindow`, as plain lines do.

**Test.** `UsersLimitsTest.conditionalLinesWaitForTheQuotaInTheInput`.

**Cost.** The first lines go in smaller groups.
