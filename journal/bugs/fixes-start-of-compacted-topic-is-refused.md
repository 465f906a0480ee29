# After dropped tombstones, a 410's `position` could be refused too, and the next one passed live keys

**Fixed.** Found by an independent test of the fixes.

**How it showed.** A compacted topic had lost its first message to `DeleteRecords`, and had dropped a tombstone. An HTTP client that followed each 410's `position` was sent to the topic's start, refused there, and sent past its live keys. `TrimmedException.clearPosition()` is the same number.

**Cause.** A bare position counts as a new reader's only if it is no later than the topic's creation. Once the topic's start had risen above that, no number meant "from the start, having seen nothing".

**Fix.** -2 means that, as it does in Kafka. An error names it where position 0 would not give every live key, also for a reader below the start. A program that sends the number back needs no change.

**What would not do.** Release 0.4 took any reader at the start for new. But one that has read up to there may hold a deleted key's value, and was not told. A very high number would stay for ever in a program that keeps the highest position it has seen.

**Tests.** `DroppedTombstonesTest.theClearPositionGivesEveryLiveKeyOfATopicThatHasLostItsFirstMessage` and the one after it.

**Cost.** A `position` can be negative, and a node of 0.4 refuses it. A program that begins such a topic at the number `bounds(topics).start()` is told of the tombstones: it needs `fromStart()`, or `seek(e.start())`.
