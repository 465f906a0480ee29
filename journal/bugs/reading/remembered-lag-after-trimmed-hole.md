# A stopped group's lag could be too high, and called exact

**Found by** a reading of the code for lags.

**How it showed.** In the simulator, retention took a hole while the leader was reading it. A lag of 1,998 was counted before that reading ended. From then on it was 2,062, and exact.

**Cause.** A node remembers how many of a track's messages lie before a group's position, and subtracts that from the track's count. It does so only while no kept message is missing
from the track. But the late reading added trimmed messages, which then counted as unread.

**Fix.** The root leaves out a hole's range that was wholly trimmed while it was read, and likewise a partition's trimmed messages. So while the kept part of a track is whole,
nothing is added below its start. The trim itself has written down what each partition lost. Before format 3 the root cannot do this, and no lag is remembered.

**Test.** `CountsAfterFaultsTest.aRememberedLagOutlivesTheLateReadingOfATrimmedHole`.

**Cost.** Totals that such a reading would have completed are called inexact. During an upgrade, more lags are estimates.
