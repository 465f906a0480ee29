# kafkajs loses records of a successful send() when a listener dies

**Found by** an independent test of the clients.

**How it showed.** With `idempotent: true` and several partitions in one `send()`, 3 or 4 records were missing after a kill.

**Cause.** By the finder's reading, kafkajs retries only at brokers that have not answered, so a partition that moves to one which has is never sent
again. It also reuses a sequence number for other records, which the listener acknowledges as a retry.

**Open.** The manual says to give each `send()` one partition. It is not shown that no server can help: one leader for all of such a client's
partitions, and comparing a retry's records, were not tried.

**Test.** `KafkaRefusalsTest.otherRecordsUnderAUsedSequenceNumberAreNotAcknowledgedAsARetry`, expected to fail, shows the listener's half.
