# With a second reader in its client, a loop that caught up slept for its poll's whole timeout

**Fixed.** Found by an independent check of recorded requests.

**How it showed.** The last message was of another topic. Each `poll` of five seconds took all five.

**Cause.** The shared tail moved a reader over others' messages without waking it.

**Fix.** `Fanout` wakes a reader for every part that it gives it.

**Test.** `SharedTailTest.aReaderIsWokenWhenOthersMessagesHaveMovedIt`.

**Cost.** While the log grows, a reader that matches nothing wakes once in each tick.
