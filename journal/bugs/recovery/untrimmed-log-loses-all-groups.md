# A recovery gives up every group and name if only checkpoints are lost, though the log was never trimmed

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster with no retention lost the segments of its checkpoints, and nothing else. The recovery emptied all 1,024 buckets. A group got its messages again, and `publish --resume` stored 100 lines twice.
An accepted rollback does that too, since the old root names checkpoints that have been deleted since.

**Cause.** The epoch log was trimmed up to the epoch that holds the log's first position, also while that was 0. So the epochs before the first message went within seconds, and no bucket could be rebuilt from the start.

**Fix.** No epoch is trimmed until the log has been. That only keeps more, and is the leader's choice, so no format changes. Epochs that an earlier release has trimmed are gone.

**Test.** `RecoveredNamesTest.groupsAndNamesAreKept`.

**Cost.** A log with no message keeps its epochs too, [up to 16 MiB](../retention/empty-log-fills-disks-for-good.md).
