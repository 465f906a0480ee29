# After partitions were added, compaction dropped a partition's last record of a key for Kafka's consumers

**Fixed.** An independent test of retention found it. Release 0.5 has it too.

**How it showed.** 100 keys were published over HTTP to a compacted topic of one partition, which was then raised to three, and they were published again. A Kafka consumer of partition 0 got 36 keys. The rest had gone with no tombstone.

**Cause.** Messages that their key alone had placed replaced each other across partitions, for everyone. That rule is from before [flags](../one-history.md), which keep such a message from Weft's readers anyway.

**Fix.** The rule is gone. A message is dropped only for a later one in its own partition, and otherwise flagged.

**Tests.** `KafkaCompactedReadsTest.aPartitionKeepsTheLastRecordOfAKeyThatAddedPartitionsHaveMoved`. The product simulation no longer excuses it.

**Cost.** A moved key's last message in each earlier partition stays in the files. A Kafka consumer of all partitions can be left with it after the key's tombstone has gone from another, as in Kafka. Records that were dropped do not come back.
