# publish --resume refused the same input if the run had ended within a split batch

**Found by** an independent test of administration.

**How it showed.** With a low `batch.max.bytes`, a named run stopped at a long line. After a trim, the same input could not be
resumed.

**Cause.** The note has fingerprints for the ends of the command's batches, and the count had stopped between two.

**Fix.** A run that fails with a known count stores the fingerprint for just that count, so the line that stopped it may be
mended. After a kill, if the log does not tell, the next run reads on to the end of that batch, checks all of it, and then
publishes the lines beyond the count.

**Test.** `ResumeWithinBatchTest`.

**Cost.** Eight bytes for each line that is under way. The note's format is the same.

**Left.** The second way trusted that no other program had published under the name since, [which skipped lines](resume-trusts-stale-note.md). A
last line without LF is published even if its writer died in mid-line, since an input that ends looks the same either way.
`--resume` then rightly refuses the whole line, which is not what the log has.
