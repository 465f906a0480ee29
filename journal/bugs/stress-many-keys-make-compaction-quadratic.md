# With more keys than its table holds, compaction rewrites the whole backlog again and again

**Fixed.** An independent stress test found it. 8 M updates of 120,000 keys needed about 100 passes, and the files stayed at 65 times their live size.

**Cause.** Once its table was full, a merge stopped noting even the keys that it had. So a pass cleaned only as many messages as the table has keys.

**Fix.** A full table goes on noting its keys to the end, so a pass drops all of their older messages: see [safe compaction](../safe-compaction.md).

**Test.** `CompactionTest.aBacklogWithMoreKeysThanFitInMemoryIsRewrittenOnlyAFewTimes`. **Cost.** Such a pass reads all new messages twice.
