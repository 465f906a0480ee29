# A broker with a fifth of its processor can raise publishers' p99 by more than half

**Fixed.** Found by the project's own simulated test of slow brokers.

**How it showed.** In `FlowControlTest.aSlowBrokerIsRoutedAround`, the case `PROCESSOR` went from a p99 of 25.6 ms to 39.1 ms, where 38.4 is allowed. It began to fail when identities got leases, which shifted the simulation's timing. The weakness is older: two seeds of eight failed with the leases, and two others without them.

**Cause.** In both seeds that were traced, the starved broker was a preferred one, and its lane still asked for its full weight. A publisher judged a preferred broker by its latest delay alone, which dips whenever a starved broker runs. At each dip a client sent it tens of batches, which then waited out its next pauses. The client's own lasting weight for that broker was down to between 0.03 and 0.16, but only the draw by lot looked at that. Nearly nine in ten of the broker's batches went round the draw.

**Fix.** A broker that shows a queue while that weight is under an eighth loses its short cuts (preference, sharing a packet, and runs) for a second. It can still be drawn by lot. Nothing changes for other brokers.

| Seeds 1 to 8, p99 over the usual (simulated) | Mean | Worst |
| --- | --- | --- |
| Before | 1.16 | 1.74 |
| Under a quarter | 1.04 | 1.23 |
| **Under an eighth**, which is less likely to catch a broker that is only busy | 1.01 | 1.25 |

The p99 before the fault stayed the same on all eight.

**Cost.** A broker that recovers is preferred again up to a second later. The weight takes about a second to fall so far, and the bursts go on until then.

**Test.** That case, unchanged.
