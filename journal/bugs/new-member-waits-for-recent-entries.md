# A member that has just got slots can wait 300 ms for the newest entries

**Open.** It costs time, and no message.

**How it showed.** `RollingRestartTest` restarts 256 members in turn, and allows other keys under 300 ms. It gave 280 when it was written, and then exactly 300. About ten of 3,500 messages take over 150 ms, all at members whose slots have just changed.

**What is known.** The member in the worst case read directly. It passed 560 old positions in 5 ms, and then got nothing for 300 ms. No fetch of the run took over 60 ms, so it waited for entries.
Most such waits end at the same point of each half second, in different clients. So an index server probably lacks the epochs between those that are stored and those that it follows, until a tick. That is not traced.

| Try | Result |
| --- | --- |
| No member subscribes | 200 ms, with the same waits |
| A heartbeat at once after a release | 240 ms, with the same waits. It only moved the timing, so it was not kept |
| A head never keeps a demand at a paced gathering | No change |

**Test.** `RollingRestartTest.noOtherKeyStalls` is expected to fail. Its limit is unchanged.
