# After a second recovery, readers of the whole log pass over the rest of a rebuilt batch that the log begins inside

**Fixed.** The gap for the lost epochs now has that whole batch.

Found by an independent test of recoveries. One recovery put back positions 10 to 109 as one batch. The log was trimmed to 50, and then lost its epoch log.
The second plan gave up nothing, but the whole log began at 110. Readers of the topic still got all.

**Cause.** The gap that replaces lost epochs begins at the log's start. The plan counted the [substitute](../substitutes.md) as left, but an index server shows only those that begin in the gap.

**Fix.** If the log begins inside a substitute, the gap begins with that batch, as the lost epoch had it whole.

**Test.** `SubstitutesTest.oneThatTheLogBeginsInsideOutlastsTheEpochLog`.

**What failed.** Counting that substitute as lost made the plan honest. But it moved the log's start past messages that were still there.
