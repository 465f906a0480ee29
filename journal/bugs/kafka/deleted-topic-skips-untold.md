# After a topic is deleted and made again, a Kafka consumer passes its unread, trimmed records untold

**Found by** an independent test of leads in the Kafka listener.

**How it showed.** A group had committed offset 10 of 50. The log was trimmed at 50, the topic was deleted, and the next record
made it again. With `auto.offset.reset=error` the consumer was served offset 50. Before the deletion it got `OFFSET_OUT_OF_RANGE`.

**Cause.** `SummaryTable.forget` kept only where the topic's messages ended, by a hash of its name. That is a doubt
(`Contents.endOfLoss`), and the listener refuses only offsets below `earliest`.

**Fix.** `DeletedTopics` keeps each partition's loss under the topic's name. An offset names a topic and an index, so a later partition of that
index inherits the loss, whatever the number of partitions has become. No routing number is compared, and no doubt arises.

Any number of names can be deleted, so no bounded memory holds them all. Beyond 4 MiB the oldest become doubts, as all did before. Refusing further
deletions would leave no way to free a place under `topics.max`.

**Test.** `KafkaBoundsTest.aDeletedTopicsOldConsumerIsToldWhatItLost`, `UntoldLossTest.aDeletedTopicsLossOutlivesRestartsAndOtherNumbersOfPartitions`, `DeletedTopicsTest`.
The check `deleted` of `weft-kafka/interop/run` expected three clients not to be told. Now it expects a reset after a loss, and none without one.

**Cost.** Up to 4 MiB in the root's state, whose section has version 2 from format 3 on. An old consumer with `auto.offset.reset=latest` that did lose
records is reset to the end, as it is without a deletion.

**Tried and failed.** An earlier version refused every offset in doubt. A consumer that had lost nothing was then reset to the
end, and skipped records that were kept.
