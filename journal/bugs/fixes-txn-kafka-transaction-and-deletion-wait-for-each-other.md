# A Kafka transaction and a topic's deletion waited for each other

**Fixed in 0.7.** Found by an independent try of [the fix that made deletions wait](report-topic-deletion-loses-flinks-other-records.md). No release has it.

**How it showed.** A transaction had a record in a topic that was then deleted, and sent its next to another partition of it. The send hung until the transaction timed out.

**Cause.** `AddPartitionsToTxn` refused the hidden topic, and Java's client repeats that request without asking for metadata. So nothing ever wanted the topic back.

**Fix.** If the transaction has records in that topic, the listener asks for it, as a first message would. A topic that the transaction has not written to stays deleted.

**Test.** `AbortedProducersTest.addingAPartitionBringsBackOnlyATopicThatTheTransactionHasWritten`.

**Cost.** One question to the shard for each such refusal. A client that may not create topics, and only sends to a partition that it has added, still waits until it gives the send up.
