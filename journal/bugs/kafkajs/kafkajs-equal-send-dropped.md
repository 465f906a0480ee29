# A new send of an idempotent kafkajs was dropped, if one that failed had equal records

**Found by** an independent test of the fixes.

**How it showed.** A send of OPEN failed for another partition's record. SHUT and a new OPEN then succeeded, but the log ended at SHUT. Release 0.2 stores all three.

**Cause.** [The fix for kafkajs](kafkajs-send-loses-records.md) took any batch with the records of an unanswered one for its retry, for two minutes.

**Fix.** Only a repeat of the last batch, under its number, is a retry. [A later fix](kafkajs-equal-sends-lost-at-restart.md) acknowledges that one only if nothing has followed it.

**Test.** `KafkaJsTest.aNewSendIsStoredThoughOneThatFailedHadEqualRecords`.

**Cost.** [A retry that was overtaken was stored twice](kafkajs-overtaken-retry-stored-twice.md), and now fails.
