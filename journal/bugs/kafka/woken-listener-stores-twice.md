# A listener that woke stored a batch which its successor had refused, so an idempotent producer stored it twice

**Found by** an independent check of clients' recorded requests.

**How it showed.** Batches A and B lay in a paused listener. A expired, and B was called out of order elsewhere. The listener woke and stored both,
and the client sent B under a new epoch.

**Cause.** Clients take that refusal to mean that the batch will never be stored under its number, but any later open of the term could fill the gap.

**Fix.** The gap is kept as the name's note before it is reported. A connection that opens the name at that count answers the missing batch with a
timeout, and stores it only when it is sent again. An abandoned connection sends nothing again. No clock is involved.

**Test.** `KafkaAbandonedRequestsTest.batchesThatWereGivenUpDoNotFillAGapThatWasReported` and `aBatchThatIsSentAgainFillsAGapThatWasReported`.

**Cost.** Reasoned: one more round trip for each open and each reported gap, and one retry where another connection fills a gap. No new format.
Listeners of earlier releases do not heed the note.

**Tried and failed.** On paper: fencing the term at a gap would end producers whose first batch is only late, and the age of a connection cannot be
told from an idle log.
