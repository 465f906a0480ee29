# A forced trim almost to the log's end, or a recovery that lost all stored counts, put Kafka commits out of range that had lost nothing

**Open.** It is what [the fix for other forced trims](forced-trim-resets-commits-that-lost-nothing.md) left. The group was told, and was reset as `auto.offset.reset` says.

**Cause.** The index stores a sample every few thousand messages. If the trim passed the newest one, or [a recovery had lost it](model-recovery-hides-trim-from-kafka.md), nothing stored said how many records the partition had lost. The indexers knew, and were not asked.

**Fix, in part.** An admin's forced trim gives the indexers up to 2 s to store a sample at the log's end, which takes no read. A recovery [takes lost samples from their memory](recovery-reader-told-of-false-loss.md).

| Option | Verdict |
| --- | --- |
| Keep every such commit in range | It would hide real losses |
| Prepare the trim itself, and renumber nothing | Not tried. It reads old digests, and a topic's size would go on counting messages that its files lack |
| Keep the sample through later trims | Not built. The catalog frees the index's segments only from the oldest on, so it would free none again |

**Open.** If the indexers cannot store in those 2 s, or every copy and every memory of the counts is gone, a commit is still told of a loss that it may not have had. So is one that has not moved when a later trim passes that sample.

**Tests.** `RenumberedOffsetsTest.norIsOneAfterAForcedTrimPastTheNewestSample` and `afterARecoveryThatLosesTheCountsAnOlderCommitStaysInRangeUntilARecordIsLost`.
`CaughtUpOffsetsTest.itsOffsetOutlastsALaterTrimOfWhatItHasRead` and the one after it are expected to fail.

**Cost.** A forced trim takes up to 2 s longer.
