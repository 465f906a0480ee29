# One producer's refused batch dropped other producers' records with acks=0

**Found by** an independent test of the clients.

**How it showed.** With `batch.max.bytes=512KiB`, 44 and 66 of 5,000 small records were never stored while another producer sent ten of 600 KB to their partition.

**Cause.** Producers without idempotence share a publisher for each partition, which stops at a loss, and only the broker checked the size.

**Fix.** The listener checks the size before it publishes.

**Test.** `KafkaUnawaitedTest.itIsNotLostWithABatchBeforeItThatIsTooLarge`.

**Cost.** None.
