# In a simulation, a Kafka consumer is not told that a record it had yet to read was hidden

**Open.** [The simulation of all features](../product-simulation.md) found it with seed 268, at 10191827. Two of the seeds 200 to 295 failed.

**How it showed.** A kept topic's floors rose to 1292, 300 ms after message 1290 was sent. A consumer passed that message with no error.

**Cause.** Not traced. The fault may also be in the simulation's rule.

**Test.** `ProductSimulationTest.aKafkaConsumerIsToldOfAFloorThatPassesIt` is expected to fail. A change of timing can make that seed pass without a fix, so trace it at that commit.
