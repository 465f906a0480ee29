# Above 32,768 partitions, a trim left some topics' consumers untold

**Found by** an independent test of Kafka's clients.

**How it showed** With nine topics of 4,096 partitions, the last one's earliest offset was too low after a trim, and its consumer got no error.

**Cause** `EdgeScan` had room for 32,768 partitions and left out the other topics. The trim went ahead all the same.

**Fix** The scan has no quota and no deadline. It goes on while the log yields messages, and otherwise the trim is put off. The root refuses a trim that leaves any partition in doubt.

**Test** `KafkaTrimsTest.amongTensOfThousandsOfPartitionsTheEarliestOffsetIsExact`, and `TrimTest.trimsPassWhatARecoveryGaveUp` for messages that can no longer be read.

**Cost** A trim's command can reach about 3 MiB at the limits of topics and partitions, and a trim takes as long as its reading. Tried up to 36,865 partitions. Reasoned, not measured.
