# A new send of an idempotent kafkajs was dropped, if its last one had failed and had equal records

**Found by** an independent test of the clients.

**How it showed.** OPEN was stored, but its send failed for another partition's record. Another producer sent SHUT. The first then sent OPEN again, and was told the old offset. The log ended at SHUT.

**Cause.** kafkajs took the number back, and the same records under the same number were taken for a retry.

**Fix.** [No batch of kafkajs is acknowledged as a retry once other records have followed it](kafkajs-equal-sends-lost-at-restart.md). Such a repeat [always fails](kafkajs-third-try-stored-twice.md).

**Test.** `KafkaJsTest.anEqualSendIsNotAcknowledgedForOneThatFailedForAnotherPartition`.

**Cost.** It takes a new producer to store those records again.
