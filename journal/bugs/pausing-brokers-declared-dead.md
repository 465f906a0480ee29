# In large clusters, running nodes were declared dead for pauses of under a second

**Fixed.** It cost only time.

**Found by** benchmarks on separate machines: five verdicts in ten minutes at 48 brokers, and 127 in two minutes at 450.

**Cause.** Two watchers' word was enough after 250 ms, however large the cluster. Among hundreds of rented cores some always pause for longer. Each verdict closed segments and changed the members for every node, although clients and writers had long left that broker by themselves.

**Fix.** A silent node for whose verdict no publisher waits gets [a round's time](../remedies.md), which is up to 2 s, and is spared if it answers the leader. On 450 machines two verdicts were left, before the second rule. The run of 48 brokers was not repeated.

**Test.** `RemediesTest` and `LostRackTest`.

**Cost.** From 32 nodes on, a frozen broker is declared dead 0.25 to 2 s later.
