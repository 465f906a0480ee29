# After dropped tombstones, a 410's `position` can be refused too, and the next one passes live keys

**Open.** Found by an independent test of the fixes.

**How it showed.** A compacted topic had lost its first message to `DeleteRecords`, and had dropped a tombstone. An HTTP client that followed each 410's `position` was sent to the topic's start, refused there, and sent past its live keys. `TrimmedException.clearPosition()` is the same number. `from=start` and `fromStart()` give every key.

**Cause.** A bare position counts as a new reader's only if it is no later than the topic's creation. Once the topic's start has risen above that, no number means "from the start, having seen nothing".

**What will not do.** Release 0.4 took any reader at the start for new. But one that has read up to there may hold a deleted key's value, and was not told: `DroppedTombstonesTest.aReaderThatStandsWhereTheKeptMessagesBeginIsNotNew`. A fix needs an error that names the start in another way than by a number.

**Test.** `DroppedTombstonesTest.theClearPositionGivesEveryLiveKeyOfATopicThatHasLostItsFirstMessage`.
