# A send in a Kafka transaction is told too low an offset if its partition is shared

**Open.** Known from the design. Kafka's offset is exact.

**How it shows.** Two producers each send one record to an empty partition, and are both told the offset 0. Whichever commits second has its record at 1.

**Cause.** Records get their offsets at the commit, and the send is answered before that. Nothing can say then whether another producer will write first.

| Option | Why not |
| --- | --- |
| Reserve offsets at the send | Aborts would leave gaps, and readers would wait for open transactions. [The design](../transactions.md) exists to avoid both |
| Answer -1, for "unknown", to every client | librdkafka adds each record's place in its batch, and so reports -1, 0, 1 and so on as real offsets (`rd_kafka_msgq_set_metadata`) |
| Answer -1 to Java's client and kafkajs | A partition's only writer is told exact offsets today, and programs use them. Streams notes how far a changelog is in its store (`RecordCollectorImpl`), and MirrorMaker stops translating offsets without them (`MirrorSourceTask`) |
| Answer -1 once a partition is seen to be shared | The answers before that are still wrong, so no program could rely on more than now |
| Answer -1 unless the producer's last transaction found itself alone there | A second writer can still begin at any time. And every producer's first transaction would lose offsets that are exact today |
| Abort a transaction whose offsets have turned out wrong | Two producers that share a partition would abort each other for ever. Kafka commits both |

The clients' parts were read in their sources, and not run.

**What to do.** Store these offsets only for a partition with one writer. They are never too high.

**Test.** `TransactionalProducersTest.aSendToASharedPartitionIsToldItsOffsetOrNone`, which is expected to fail.
