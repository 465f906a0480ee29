# After one abort, kafkajs's transactions held records twice

**Fixed** in 0.7. Found by an independent test of 0.6, with no fault.

**How it showed.** Sends had two records without keys, for three partitions. After one abort, half of the transactions committed a record twice, and the others failed with `DUPLICATE_SEQUENCE_NUMBER`.

**Cause.** Each partition's first batch after an abort was refused once. kafkajs repeats a whole send and spreads it anew, so a part that had been staged was staged again elsewhere.

**Fix.** [That batch is taken](../kafka-late-requests.md). If a fault does fail one part of a send while another is staged, kafkajs gets an error that it does not retry.

**Test.** `LateBatchesTest.withNoFaultNoBatchIsRefused` and `kafkaJsIsNotAskedToRepeatASendThatIsPartlyStaged`.

**Cost.** A program must abort after such a send, even if its records have keys and a repeat would have been right.
