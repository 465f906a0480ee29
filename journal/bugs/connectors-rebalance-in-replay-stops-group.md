# A rebalance during a replay stopped a shared group for good, for a tombstone that it did not need

**Fixed.** Found by an independent test of the connectors.

**How it showed.** A new group read a compacted topic and a plain one. One member had got into the log when it gained slots that were still in the files. It got `TrimmedException`, again after each `seek(e.start())`.

**Cause.** The archive judged all slots by the files, also those that would meet the tombstone in the log. And those slots took the others' [marks](../accepted-losses.md) of tombstones out of the request.

**Fix.** Such a read takes the files only up to the log's start, and the log from there. A slot that has left the files now lowers only the position below which the marks hold.

**Test.** `SlotsAroundLogStartTest`.

**Cost.** None.
