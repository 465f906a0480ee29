# A Kafka batch that races its topic's re-creation gets an error, yet is read in another partition

**Open.** Known from the design.

**How it shows.** A listener takes a batch for partition 4. Before a broker has it, the topic is deleted and created again with two partitions. The producer gets `UNKNOWN_SERVER_ERROR`, and the record is read in partition 0.

**Cause.** A batch names its topic and its partition, but not which topic of that name it means. The listener learns of the change only from the batch's position, when it is in the log.

| Option | Verdict |
| --- | --- |
| The listener checks again before each try | The last try can still be held up, so it only narrows the window |
| Readers hide a record whose partition does not exist | Weft's readers see no partitions, and the index would have to count two ways |
| **The batch names its topic's `born`, and brokers refuse an older one** | Exact, since a deletion already waits for every broker to hear of it and to drain. It needs a field in the batch's frame, and topics' records at the brokers. It has not been built |

**Test.** `RecreatedTopicTest.aBatchThatGetsThatErrorIsNotStored` is expected to fail.
