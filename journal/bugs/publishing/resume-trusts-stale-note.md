# publish --resume skipped lines for messages that another program had published

**Found by** an independent test of the fixes.

**How it showed.** A named run failed or was killed with lines unsent. Another program then published under the name. `--resume` skipped as many more lines
and reported success, although they were never in the log. That took a trim, or a count that ended just where one of the run's batches did.

**Cause.** The note is stored before its lines are sent, and nothing said whose messages had moved the count since. Release 0.2 trusted a fingerprint that ended at the count, and
[a later fix](resume-refused-after-split-batch.md) also one that ended beyond it.

**Fix.** When a name is opened, the shard stores with its note how far the note's own publisher got. `Publisher.noteReach()` gives that. The command uses no fingerprint beyond it,
looks the remaining messages up in the log, and refuses if they differ or are gone.

**Test.** `ResumeWithinBatchTest.linesAreNotSkippedForWhatAnotherProgramPublishedAfterTheNote` and `norAfterARunWhoseOnlyLineWasRefused`.

**Cost.** One more record when a name with a note is opened, and one more request for the command. The stored format is the same. Before format 3, and for a note whose
publisher was replaced under release 0.2, the reach is not known, and the command trusts what 0.2 did.

**Tried and failed.** On paper, the command put its identity in the note and compared it with the one that it replaced. Merely opening the name would then have made a good note useless.
