# `seekToKept` below the log's start threw

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** After a trim, `seekToKept(0)` gave `TrimmedException`.

**Cause.** It accepted topics' floors, and not the log's start.

**Fix.** The start is one more of its [marks](../accepted-losses.md).

**Test.** `AcceptedLossesTest.aSeekToWhatIsKeptPassesTheLogsStart`.
