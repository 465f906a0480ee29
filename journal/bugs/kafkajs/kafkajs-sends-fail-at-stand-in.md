# While node 1 had no listener, an idempotent kafkajs's first sends could fail

**Found by** an independent test of [the fix that gives kafkajs one leader id](kafkajs-sendbatch-split-between-homes.md), which caused it.

**How it showed.** With node 1 away and no other fault, 11 to 19 of 480 sends of new producers failed with `DUPLICATE_SEQUENCE_NUMBER`, though they were stored.

**Cause.** The stand-in closes a producer's first connection. The sends that waited for it open it again, and later ones open another, so the producer uses two in turn. Each then found that the other had written since it was made,
and refused a batch as late. The request's other partitions were stored, and their retry was refused as a repeat. Any closed connection could do the same.

**Fix.** A batch whose number is ahead of what its connection knows makes that open the name again. A batch whose number is the name's count is not late.
That is right since kafkajs has one request under way, and its number never runs ahead of what is stored: had anything been stored after the batch was sent, the count would be above its number. Producers from before an upgrade keep the old rule.

**Test.** `KafkaJsRetryTest.twoConnectionsCanTakeTurns` and `butABatchThatWasSentBeforeTheOthersLastIsLate`.

**Cost.** An open for each change of connection. Once a producer's numbers lag, after a send that failed but was stored, its older connection is refused as before.
