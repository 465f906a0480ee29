# The listener's empty batch ends the consumers of kafka-python 2.0.2

**Found by** an independent test of Kafka's consumers.

**How it showed.** Once a latest offset had been given as an upper bound, each consumer of Debian 12's kafka-python threw `IndexError` at the end of that partition, also after a restart, until the partition got a record.

**Cause.** A batch with no records moves consumers to a latest offset below which no record lies, so that a program which reads up to that offset ends. That library takes the last record of every answer without looking whether there is one.

**Fix.** A topic's first use [no longer gives a bound](first-latest-offset-too-high-sarama-replays.md). And a client whose id is the default of kafka-python up to 2.0.2 gets no such batch.
Under any id that is not that library's default, neither does a connection that sends version 4 of Fetch and has not asked for versions. The old library asks only on its first connection, on which it does not fetch.
aiokafka has the same version of Fetch, but asks on every connection, and kafkajs has a later one. A mistake skips nothing: the consumer only stays just after its last record.

**Test.** `KafkaEmptyBatchTest`. With a `client_id` of their own and limited rights in `__weft_log`, kafka-python 2.0.2 threw before and now does not, and kafka-python 2.3 and aiokafka 0.7 reach the end as before.

**Cost.** The batch is needed after a bound that followed a failure or an upgrade, after a recovery gave up the partition's last record, and with limited rights in `__weft_log`.
There, a program on that library which reads until its position has reached `end_offsets` waits for the next record, where it threw. So does one on any other client that fetches in the same way.

**Not taken.** The batch cannot be kept for the connection that asked, or for a time: Kafka Streams and Connect ask through an admin client, and may reach that offset hours later.
Leaving it out for all that send that library's version of Fetch would make such programs hang on aiokafka, which sends the same. A made-up record in front of the batch, below the offset that was asked for, would reach the program's deserializer, which that library calls before it drops the record.
