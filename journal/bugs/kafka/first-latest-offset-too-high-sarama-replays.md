# A topic's first latest offsets were too high, and then fell

**Found by** an independent test of Kafka's consumers.

**How it showed.** With no fault, a group was reset to the latest offsets of a topic in which Weft's publisher had put 15 million messages. Quiet partitions got offsets that were millions too high.
Once latest had fallen, sarama took its commits for out of range, and delivered those partitions from their start.

**Cause.** A topic's messages are sorted into partitions only from its first use by a Kafka client. After 1.5 s the listener gave the upper bound as the answer.

**Fix.** `LatestOffsets` gives a bound only where the manual allows one: after a failure, after an upgrade, or without memory for the partitions' tracks. If the topic as a whole is known exactly and its partitions have tracks,
the reading will end, so it waits for up to 5 s and then has the client ask again.

**Test.** `FirstLatestOffsetTest`.

**Cost.** On a very large topic, a consumer that needs a quiet partition's latest offset waits until the reading has reached that partition's last record, or it gets a new one.

**Not taken.** Never lowering a bound that was given out would keep a false answer for good, and only while that listener runs. Refusing after an upgrade too would stop all of sarama's consumers for as long as the whole log takes to read.
