# A trim of a log whose brokers were all down was refused

**Found by** an independent review of changed tests.

**How it showed.** In the simulator, with Kafka topics and every broker down, `weft admin trim` failed. So did that of a full log which took over 10 s to read. The manual of 0.2 said that neither is ever refused.

**Cause.** It was the price of [telling every loss exactly](../kafka/untold-trims-elsewhere.md). What a partition loses cannot be learned while nobody has the messages.

**Fix.** Such a trim is now a fact of the view, `DeferredTrim`. Bounds, status, lags, index servers and relays take it as the log's start at once. The leader takes it as due, reads the messages in steps as it does for retention, and only then deletes them.
Until then a Kafka consumer whose partition may have a record between its offset and the new start is told to ask again, and so is a question for that partition's earliest offset.

**Why it is right.** The start that deletes segments, epochs and tracks is the old one, and it still moves only by `TrimIfKnown`. The new one only refuses reads, so a mistake in it cannot lose what the leader has yet to read.
A listener passes over positions only if its summary has taken in the trim, or shows no record there.

**Test.** `UntoldLossTest.aTrimOfAStoppedLogIsMadeAtOnceAndIsTold` and `DeferredTrimTest`. A test that asked for the refusal is gone. `TrimProgressTest.anAdminsTrimThatIsRepeatedGoesOnWithItsReading` asked for one too, since its thin links
had every broker count as down. It now slows only the reading, and `anAdminsTrimEndsThoughItsReadingStopsTheLog` has the thin links.

**Cost.** Those Kafka consumers wait until the brokers are back and the leader has read. Room is freed at the pace of that reading, and the command waits for it unless a broker is down. Meanwhile a recovery's plan counts those messages as kept,
a backup copies them, and their topics cannot be deleted. Format 3 has three more records.

**Considered.** Moving the start that deletes at once, and sparing the segments. Every part that frees something would have had to know the difference, and a mistake there skips untold.
Refusing summaries meanwhile: a listener needs them for Kafka's metadata, so every client would have waited.
