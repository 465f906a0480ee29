# During an upgrade, status said that no disk had failed

**Found by** an independent test of recent fixes.

**How it showed.** With three of four nodes upgraded and one's file system dead, `unfit_brokers` was an empty list, where the manual says that it is null if it is not known.

**Cause.** The root hears of failed disks only from format 3 on. Before that a node answered with an empty list, which the command took as known.

**Fix.** The answer says whether the list is known. If it is not, `unfit_brokers` is null, the command says why, and the page does not say "healthy".

**Test.** `UpgradeStepsTest.whichDisksHaveFailedIsNotKnownUntilThen`, `StatusInAnUpgradeTest` and `HealthSummaryTest`.

**Cost.** None. `survives` is still given, since a rolling upgrade waits for it and the brokers are asked for it themselves. It misses a disk that hangs until the upgrade ends.
