# Records that were trimmed before Kafka's clients used their topic are passed untold

**Found by** an independent test of leads in the Kafka listener.

**How it showed.** With `kafka.partitions=4`, `weft publish` wrote 4,000 messages and the log was trimmed at 3000. Earliest was
0, and a Kafka consumer that began at 100 with `auto.offset.reset=error` was served offset 3000.

**Cause.** A topic's messages were sorted into partitions only once it had some, and by then the trimmed ones cannot be read. What
the topic lost was only a doubt for each partition, and the listener refuses no offset that is in doubt.

**Fix.** In a cluster that has had a listener, every trim writes down the losses of such a topic's `kafka.partitions` partitions, which is what it gets
at first use. The numbers also serve any count that divides that one. These partitions have no tracks, so they take no room from Kafka's own topics.

**Left open in 0.3**, if the topic gets some other number after the trim, or the cluster its first listener. To answer for every number from 1 to 4,096, the root would
need one offset for each of their 8 million partitions, for each topic, and to read every message before its trim. Nothing less will do: for any two prime
counts, the partitions of one say nothing about those of the other. Only a position from outside Kafka is affected, since these partitions had no consumer.

**Test.** `UntoldLossTest.aTrimFromBeforeTheTopicHadPartitionsIsTold` passes. `aTrimFromBeforeTheTopicsNumberOfPartitionsWasChosenIsTold` is expected to fail.

**Cost.** Retention waits in every cluster with a listener, and not only in those with Kafka topics. With `kafka.partitions` above 1, the leader reads an
unused topic back until it has met each partition, which may be all that is trimmed. Each trim also goes through all topics on the
root's loop: with 9,000 topics of 4 partitions, a simulated trim took 80 to 250 ms of one busy core for three voters and its reading.

**Considered.** "Out of range" on a doubt resets a consumer that has lost nothing, and it skips kept records. An error that resets nobody would stop such
a consumer for good. Fixing the number at the first trim would forbid creating the topic later.

Both could be confined to partitions that began after the trim, by giving those the end of the doubt as their earliest offset. But a consumer that seeks to 0, or brings a position from Weft's reader,
would still be reset or stopped where it has lost nothing. Refusing the new number instead would leave a cluster that gets its first listener with one partition for each trimmed topic.

Keeping the last position of each routing number would answer for every count, but a topic can have a new number in every message. Keeping only the last few hundred
leaves the doubt for quiet partitions. Writing down a count with many divisors leaves it for the others, and has the leader read all of every topic with few keys, which
[slows publishers](../retention/retention-outrun-by-partitioned-load.md).

**Why no rule is right.** Take two logs that differ only in the routing number of their last trimmed message, in such a way that what the trim wrote down is the same.
They exist as soon as that is smaller than the routing numbers themselves. For some count, one has lost a record of a partition at an offset and the other has not. After the trim
nothing tells them apart, so any answer is wrong for one: it skips a trimmed record untold, or resets a consumer that lost nothing. The same holds wherever nothing was written down:
before release 0.3, for messages whose copies are all lost, and beyond any bound on the memory for deleted topics, whose names have no bound.

**Fixed in 0.4.** A topic has partitions from its first message on, and adding some moves no record. So [the trim](../../one-trim.md) counts the partitions that the topic really has.
Where an earlier release left a doubt, its upper end becomes the partition's floor: a needless reset can be seen, and a silent skip cannot.
`TrimTest` and `TrimInAnUpgradeTest` have replaced the tests above.
