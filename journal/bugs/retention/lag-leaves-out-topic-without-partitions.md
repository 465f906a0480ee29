# A Kafka group's lag leaves out a topic that has no number of partitions

**Found by** an independent test of the operator's tools, from reading.

**How it showed.** After a recovery had cost `__weft_partitions` an entry, a Kafka group's lag left that topic out, and still counted as exact. `weft admin trim` then did not name the group.

**Cause.** Without the number, the partitions' backlogs cannot be had, and they were skipped.

**Fix.** Such a topic counts whole, from the group's lowest offset in it. That is never too low, and it is an estimate unless it is 0.

**Test.** `LagTest.aKafkaTopicWhosePartitionsAreNotKnownCountsAsAnEstimate`.

**Cost.** A group that has offsets only in deleted topics shows a lag of 0, where it showed none.
