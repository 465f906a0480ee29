# A reader of one key, or with an end, can be stopped by a trim of messages that it would never return

**Open.** Found by an independent test of readers and groups.

**How it showed.** A trim took other keys' messages, or ones beyond the reader's end. The reader got `TrimmedException`. `seek(e.start())` goes on with everything.

**Cause.** Of trimmed messages, the index knows only where each topic's first one lay, and each partition's and slot's last.

**Fix, in part.** A topic whose first message lies at or beyond the reader's end is no loss, in the log or the archive. Nor are slots that have reached the end.

**Why the rest has no exact fix.** An answer for any key needs every trimmed key, and one for any range needs every trimmed position. Both grow without bound, and a trim is there to free them.
Asking only for the key's slot would help only quiet topics. It is also unsafe: a publisher can route a message apart from its key, so a real loss could go untold.

**Tests.** `AcceptedLossesTest.norOneWithAnEndOfWhatLayBeyondIt` and the one after it pass. `aReaderOfOneKeyIsNotToldOfOtherKeys` and `norOneWhoseRangeLiesBetweenTwoTrimmedMessages` are expected to fail.
