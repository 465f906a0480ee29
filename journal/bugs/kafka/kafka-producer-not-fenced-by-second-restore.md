# An idempotent Kafka producer carried on after the restore of a backup of an earlier history

**Found by** an independent test of backups.

**How it showed.** One backup was restored twice. Half the time a producer of the first restore got an offset again, with no
error.

**Cause.** Only ids below the history's first serial were fenced, and that of a history which the backup never knew is as often
above.

**Fix.** `IssuedIds` also fences an id above all that its bucket has issued, which it learns by opening a reserved name there. Ids
within 256 of the last known serial pass unasked. So two histories can still be confused if their first serials, drawn among 2^26,
are closer than that plus the serials used. A consumer of such a history is still sent back to offset 0, and told: the backup
cannot know where the two part.

**Test.** `IssuedIdsTest`.

**Cost.** Only in a recovered or restored cluster: about one retried request for each 256 identities of a bucket, and up to 1,024
temporary names. Reasoned, not measured.
