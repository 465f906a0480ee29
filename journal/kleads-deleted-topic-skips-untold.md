# After a topic is deleted and made again, a Kafka consumer passes its unread, trimmed records untold

**Found by** an independent test of leads in the Kafka listener.

**How it showed.** A group had committed offset 10 of 50. The log was trimmed at 50, the topic was deleted, and the next record
made it again. With `auto.offset.reset=error` the consumer was served offset 50. Before the deletion it got `OFFSET_OUT_OF_RANGE`.

**Cause.** `SummaryTable.forget` keeps only where the topic's messages ended, by a hash of its name. That is a doubt
(`Contents.endOfLoss`), and the listener refuses only offsets below `earliest`.

**Open.** A fix must keep each deleted partition's last trimmed offset within bounded memory, and the name may return with another
number of partitions. Before deleting a topic, let its groups read it to the end, or delete them.

**Test.** `KafkaBoundsTest.aDeletedTopicsOldConsumerIsToldWhatItLost`, which is expected to fail.

**Tried and failed.** An earlier version refused every offset in doubt. A consumer that had lost nothing was then reset to the
end, and skipped records that were kept.
