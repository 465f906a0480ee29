# Thirty runs of a short job with an idempotent Kafka producer use up the names, and new producers are refused for hours

**Open.** Found by an independent test of Kafka's clients.

**How it showed.** On the smallest nodes, a job wrote one record to each of 500 partitions. Its thirtieth run failed, and so did the next producer.

**Cause.** Each pair of a producer and a partition is a name, and its stamp keeps it for about three hours. [The earlier entry](kafka/kafka-producers-use-up-names.md) says why it cannot go sooner.

**What is left to do.** These were weighed against the code, and none was built:

| Option | Verdict |
| --- | --- |
| Forget pairs sooner, by finer stamps | The manual promises an idle pair an hour, and a retry its first offset. A living producer would be ended for a newcomer |
| Charge a pair less than a name's 512 bytes | It would about double the limit. But a pair can get a note of up to 512 bytes after its open, which nothing charges, so the bound on memory would no longer hold |
| Let pairs take the memory of publishers' rows | Kafka's leftovers would then refuse Weft's own publishers |
| Shrink an idle pair to its count, term, stamp and last outcomes | It would raise the limit, but not end it |
| Keep idle pairs on disk | Only this ends it. Checkpoints, takeovers, trims and recoveries all take a bucket to be in memory |

**Test.** `KafkaNamesRoomTest.producersThatHaveGoneLeaveRoomForNewOnes` is expected to fail.
