# A Kafka record that waited in a listener was ordered after a recovery

**Found by** an independent test of backup and recovery, once, and then shown on real processes.

**How it showed.** An idempotent producer sent a record while no sequencer ran. A recovery gave up its earlier records. The waiting one was
then acknowledged in the new history, where the producer should have been fenced.

**Cause.** A listener checked a producer's id when a batch arrived. The batch then waited for its name to be opened, and that open ended in
the new history.

**Fix.** The id is checked again when the batch is published.

**Test.** `KafkaHistoryTest.aRecordThatWaitsThroughARecoveryIsFenced`.

**Cost.** One more check in memory for each batch of an idempotent producer.
