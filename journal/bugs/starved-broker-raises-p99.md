# A broker with a fifth of its processor can raise publishers' p99 by more than half

**Open.** Found by the project's own simulated test of slow brokers.

**How it showed.** In `FlowControlTest.aSlowBrokerIsRoutedAround`, the case `PROCESSOR` went from a p99 of 25.6 ms to 39.1 ms, where 38.4 is allowed. It began to fail when identities got leases, which shifted the simulation's timing.

**Cause.** Not found. The weakness is older than the leases: with `-Dweft.seeds=8`, two seeds fail with them (1.53 and 1.74 times the usual p99), and two others without them (1.63 and 2.23).

**What is left to do.** Find what the slowest batches wait for. No fix has been tried.

**Test.** That case, unchanged.
