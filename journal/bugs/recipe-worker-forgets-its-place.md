# The exactly-once worker repeats or skips input once its checkpoints have been trimmed

**Fixed.** Suspected by an independent test of a new user's work, and then shown by a test.

**How it showed.** The input had a retention of its own, and the checkpoints only the log's. After a trim a new worker found no checkpoint, and started at the input's beginning again. Had the input been trimmed too, it would have skipped that untold.

**Cause.** The recipe took "no checkpoint" for "never ran".

**Fix.** The name's count says whether it has run. If it has and no checkpoint is left, the worker refuses to start. The recipe now says to compact the checkpoints, which keeps the last one for ever.

**Test.** `RecipesTest.aWorkerWhoseCheckpointsAreGoneNeitherSkipsNorRepeats` fails without the fix. `compactedCheckpointsOutliveTheLog` shows the advice.

**Cost.** A worker whose uncompacted checkpoints were trimmed while it was idle refuses too, though it may have lost nothing. The worker does not compact the topic itself, since that takes the admin right.
