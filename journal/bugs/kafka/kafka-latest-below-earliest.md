# After a trim and a crash, a partition's latest offset was below its earliest

**Found by** an independent test of Kafka's clients.

**How it showed** A node was killed within half a second of a trim at the log's end. Earliest was then 24 and latest 12, and a consumer that started at latest missed the next record.

**Cause** An admin's trim could pass what the root had summarized. The dead broker's notes became a hole that was trimmed already, and `Contents.latest` ignored the edge from which earliest came.

**Fix** A trim waits until the root has summarized all that it takes, so no hole can open below it. `Contents.latest` is never below earliest, which also covers a forced trim of a stopped log.

**Test** `KafkaTrimsTest.theLatestOffsetIsNotBelowTheEarliestAfterACrashThatFollowsATrimOfEverything`.

**Cost** With Kafka topics, an admin's trim at the log's end takes up to about a second longer. Reasoned, not measured.
