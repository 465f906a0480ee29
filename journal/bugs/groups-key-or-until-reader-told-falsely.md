# A reader of one key, or with an end, is stopped by a trim of messages that it would never return

**Open.** Found by an independent test of readers and groups.

**How it showed.** A trim took other keys' messages, or ones beyond the reader's end. The reader got `TrimmedException`. `seek(e.start())` goes on with everything.

**Cause.** Of trimmed messages, the index knows only where each topic's, partition's and slot's last one lay.

**What a fix needs.** A record of the trimmed keys, and of where trimmed stretches begin. Asking only for the key's slot was rejected: a publisher can route a message apart from its key, so a real loss could go untold.

**Test.** `AcceptedLossesTest.aReaderOfOneKeyIsNotToldOfOtherKeys` and the one after it are expected to fail.
