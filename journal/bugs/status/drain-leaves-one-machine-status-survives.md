# A drain moved every copy onto one machine, and status still said that the cluster survives f failures

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Two brokers shared a machine, and the third was drained and removed without a word of warning. Status said `survives: 1`. That machine then lost its disks, and every message with them.

**Cause.** [The figure counted only voters](survives-ignores-brokers.md).

**Fix.** It now counts the brokers' machines, and `weft admin drain` ends with status's line on what is lacking. The drain is still allowed. It is the way to go on with fewer machines, 0.2 allows it, and the only other way,
to stop the broker first, leaves segments with too few copies meanwhile.

**Test.** `SurvivalTest.aDrainedBrokerDoesNotCount` and `itCountsTheBrokersMachines`.

**Cost.** None.
