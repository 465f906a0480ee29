# In a simulation, a shared group misses a kept message untold after a recovery

**Open.** [The simulation of all features](../product-simulation.md) found it with seed 227, at 10191827. Two of the seeds 200 to 295 failed.

**How it showed.** After a recovery that logged 0 messages as given up, a group was told twice of another topic's expired messages, and went on. It never got message 1109 of a kept topic, which nothing had removed.

**Cause.** Not traced. The plan moved the brokers' start to 1117 and gave up 1109 to 1116 for the whole log, so the missed message is the first in that hole. The fault may also be in the simulation's rule.

**Test.** `ProductSimulationTest.aSharedGroupMissesNoKeptMessageAfterARecovery` is expected to fail. A change of timing can make that seed pass without a fix, so trace it at that commit.
