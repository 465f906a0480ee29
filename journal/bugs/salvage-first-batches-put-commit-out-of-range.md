# A recovery of the log's first batches puts a Kafka commit out of range that has lost nothing

**Fixed.** Such a commit stays in range.

Found by an independent test of the archive's recovery. A group that reset to the latest offset skipped 39,800 kept records.

**Cause.** The recovery moved the log's start as a forced trim does.

**Fix.** It counts as a loss of the index's counts, after which lower offsets stay in range.

**Test.** `RepeatedLossTest` resumes earlier commits after each recovery.
