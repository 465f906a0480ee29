# A restored cluster never copies an object that was missing for a moment

**Fixed.** It tries again every few seconds, and the status says so until it has succeeded.

Found by an independent test of the operator's tools. The status said that all was copied, so the hold was released, and the original then deleted the only copy of a topic.

**Cause.** `AdoptJob` passed over a missing or damaged object with a line in its log.

**Fix.** The root remembers each job's first such file. A later job that can copy none fails, so the status names the file.

**Test.** `AdoptionTest.objectsThatArePutBackAreCopiedAndMeanwhileShownAsMissing`.

Backups [went on meanwhile](backup-of-restored-cluster-lists-missing-object.md) at first.
