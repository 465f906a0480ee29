# A standby that kept less than its primary took over, and messages and offsets were deleted

**Fixed.** Found by an independent test before release 0.6.

**Cause.** Both clusters were taken to keep their lowest `retention.bytes` times their brokers. But an excess moves to brokers with room, so a primary with 20 MB and 500 MB
held 150 MB, and a standby with 40 MB passed. Besides, only retention was compared, so a shorter `kafka.group.expiry` or `name.expiry` went unnoticed.

**Fix.** `Keeping` compares the least that the standby keeps with the sum of the primary's limits. That alone would refuse two clusters with the same uneven limits,
so a standby also passes if it matches the primary broker for broker. The sum on both sides was rejected: under load a small broker trims before its excess has moved.
Every other cluster setting is compared too, since a larger value always keeps or accepts more. Only those about a cluster's own nodes are left out, so a new setting is compared unless somebody decides otherwise.

**Tests.** `SwitchAndPromotionTest`: `aStandbyThatWouldKeepLessDoesNotTakeOver` and `unevenLimitsCountForTheMostOnThePrimaryAndTheLeastOnTheStandby`.
