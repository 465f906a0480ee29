# After a rollback, kept topics lose what was trimmed since, though their files have it

**Fixed.** The recovery lists the files that the root has forgotten, and readers of those topics get them.

Found by a seeded test of repeated recoveries, and by an independent test of the archive's recovery. The voters went back to before a trim, and topics with no limit lost every message between the two starts of the log.

**Cause.** The old root's log lacks the trimmed segments, and the recovery gave those positions up for all topics. With an object store, readers of several topics and Kafka's consumers also read only the whole log's files there.

**Fix.** The brokers' disks [begin after that range](../losses-as-ranges.md). The root remembers the holes in the whole log's files, and reads of topics take the topics' own files in them. Records from a hole on are numbered by position.

**Test.** `RepeatedLossTest`.

**Cost and limits.** Only the first lost range is treated so. Until 0.7 later ones were too, which [deleted what disks had](ops-recovery-drops-log-that-disks-have.md).
