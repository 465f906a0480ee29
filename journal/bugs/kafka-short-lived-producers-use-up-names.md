# Thirty runs of a short job with an idempotent Kafka producer use up the names, and new producers are refused for hours

**Open.** Found by an independent test of Kafka's clients.

**How it showed.** On the smallest nodes, a job wrote one record to each of 500 partitions. Its thirtieth run failed, and so did the next producer.

**Cause.** Each pair of a producer and a partition is a name, and its stamp keeps it for about three hours. [The earlier entry](kafka/kafka-producers-use-up-names.md) says why it cannot go sooner.

**What is left to do.** Shrink an idle pair to its count, term, stamp and last outcomes. That has not been tried. It would raise the limit, but not end it.

**Test.** `KafkaNamesRoomTest.producersThatHaveGoneLeaveRoomForNewOnes` is expected to fail.
