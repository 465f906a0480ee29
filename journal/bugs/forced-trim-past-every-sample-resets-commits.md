# A forced trim almost to the log's end, or a recovery that lost all stored counts, put Kafka commits out of range that had lost nothing

**Fixed.** It is what [the fix for other forced trims](forced-trim-resets-commits-that-lost-nothing.md) left. The group was told, and by Kafka's default went to the end, past records that were kept.

**Cause.** The index stores a sample every few thousand messages. If the trim passed the newest one, or [a recovery had lost it](model-recovery-hides-trim-from-kafka.md), nothing stored said how many records the partition had lost. The indexers knew, and were not asked.

**Fix.** Where the counts are gone, a consumer [is stopped until it seeks](../renumbered-offsets.md#where-the-counts-are-gone), unless its loss is sure. To make that rare, an admin's forced trim gives the indexers up to 2 s to store a sample at the log's end, which takes no read. A recovery [takes lost samples from their memory](recovery-reader-told-of-false-loss.md).

| Option | Verdict |
| --- | --- |
| Prepare the trim itself, and renumber nothing | Not tried. It reads old digests, and a topic's size would go on counting messages that its files lack |
| Keep the sample through later trims | The catalog frees the index's segments only from the oldest on, so it would free none again. [Its differences](../renumbered-offsets.md#keeping-what-tells) are kept instead |

**Tests.** `RenumberedOffsetsTest.norIsOneAfterAForcedTrimPastTheNewestSample` and `afterARecoveryThatLosesTheCountsAnOlderCommitStaysInRangeUntilARecordIsLost`.
`CaughtUpOffsetsTest` has a later trim, a trim with no sample, a recovery with no count, and one that gives up records.

**Cost.** A forced trim takes up to 2 s longer.
