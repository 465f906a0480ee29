# kafkajs loses a topic of a `sendBatch()` if its home changes while it connects

**Found by** an independent test of the fixes.

**How it showed.** The home hung for 6 s while new producers connected to it, and another send of each fetched metadata. 30 of 30 calls for two topics succeeded with only the second stored, with or without idempotence.
Release 0.2 loses them too. One `send()` for each topic lost none, and neither did about 215,000 calls of connected producers through 21 restarts and pauses.

**Cause.** kafkajs looks up the leaders topic by topic, and connects in between. So the first topic goes to the old home and the second to the new one.
The old home refuses its part as late, or dies. The retry skips the new home, which has answered already.

**Open.** The new home's request looks like any send of one topic. Storing the late part at the old home would put it after later records, and would not help if that home dies.
One idea has not been tried: name the home by a broker id that never changes, so that both listeners get both topics. kafkajs keeps one object for its seed broker and changes that one's id, which may break it.

**Test.** `KafkaJsHomeTest.aSendThatIsSplitBetweenTwoHomesIsStoredWholeOrNotAcknowledged`, which is expected to fail.
