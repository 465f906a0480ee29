# A forced trim almost to the log's end, or a recovery that loses all counts, puts Kafka commits out of range that have lost nothing

**Open.** It is what [the fix for other forced trims](forced-trim-resets-commits-that-lost-nothing.md) leaves. The group is told, and is reset as `auto.offset.reset` says.

**Cause.** The index stores a sample every few thousand messages. If the trim passes the newest one that has the topic, and no file has it either, nothing stored says how many records the partition has lost. The same holds if [a recovery has lost that sample](model-recovery-hides-trim-from-kafka.md).

**What was considered.** To keep such commits in range would hide real losses. To have the indexers store a sample first helps only where a trim needs no force.

**Tests.** `RenumberedOffsetsTest.norIsOneAfterAForcedTrimPastTheNewestSample` and `afterARecoveryThatLosesTheCountsAnOlderCommitStaysInRangeUntilARecordIsLost`.
