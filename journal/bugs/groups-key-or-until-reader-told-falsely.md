# A reader of one key, or with an end, can be stopped by a trim of messages that it would never return

**Open.** Found by an independent test of readers and groups.

**How it showed.** A trim took other keys' messages, or ones beyond the reader's end. The reader got `TrimmedException`. `seek(e.start())` goes on with everything.

**Cause.** Of trimmed messages, the index knows only where each topic's first one lay, and each partition's and slot's last.

**Fix, in part.** A topic whose first message lies at or beyond the reader's end is no loss, in the log or the archive. Nor are slots that have reached the end.
A reader with an end that has not closed within a slow tick, or frees its buffers, asks the index where its topics' last message before that end lies (`LastMessage`). A later trim of the log is judged up to there. That costs it one lookup for each topic.

**Open.** Readers of one key. And a range between two trimmed messages, if the reader opened after the trim, had an end beyond the log's, or also reads the archive.

**Why the rest has no exact fix.** An answer for any key needs every trimmed key, and one for any range needs every trimmed position. Both grow without bound, and a trim is there to free them.
Asking only for the key's slot would help only quiet topics. It is also unsafe: a publisher can route a message apart from its key, and digests have no keys by which the index could notice. So a real loss could go untold.

**Tests.** `AcceptedLossesTest.norOneWithAnEndOfWhatLayBeyondIt` and the three after it pass. `aReaderOfOneKeyIsNotToldOfOtherKeys` is expected to fail.
