# With `racks.min=2`, status says that the cluster survives a failure that would stop publishing

**Found by** an independent test on real processes.

**How it showed.** With f = 1 and racks a, a, b and a, `survives` is 1, though the loss of b's broker ends all acknowledgements. A refused drain of that broker also advises starting brokers, when none is down.

**Cause.** `Survival` counts brokers by machine, and the report does not carry the setting.

**Fix.** The report says whether two racks are needed, and `survives` is then less than the fewest machines whose loss leaves one rack. The search for full brokers goes on until those with room meet that too. The refusal advises adding a broker unless one is down.

**Test.** `SurvivalTest`.
