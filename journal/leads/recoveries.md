# Leads about recoveries

Suspicions from independent tests and from the project's own records, and what became of each.

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| The segments below a lost page are never freed | Fixed | `ArchiveLossTest.aLostPageOfTheManifestCostsNoFile`. In a bucket, the pages below a lost one stay, and so do files that release 0.4 wrote |
| A dropped range counts as copied, so a trim deletes it, and reads by key find nothing | Fixed | `EachLossTest` reads by key, and again after a trim |
| A whole file goes although only its segment's end is lost | True, and the plan names its range | The footer is at the end, and has the checksums and places of all blocks. If only the record of its name is lost, the file goes too |
| A plan names no topic or position of the archive | Fixed | `ArchiveRecoveryTest.aRecoveryNamesTheLostFilesAndTheRestIsReadAndCompactedOn` |
| A rollback also destroys joined files, or files of topics that were copied since | Fixed | `RepeatedLossTest`, and [its file](../bugs/salvage-rollback-after-trim-drops-archived-messages.md) |
| A rollback loses the pages that were replaced since | Fixed | `ArchiveRollbackTest.pagesThatWereReplacedSinceCostNoFile` |
| A recovery of voters from an old log destroys files as a rollback does | Fixed | `ArchiveRollbackTest.aRecoveryOfVotersFromAnOldLogKeepsWhatWasCompactedSince` |
| Compacted topics and topics' own files go on serving given-up positions | Fixed | `EachLossTest.eachSegment`. Where the plan says that a topic keeps them, only readers of the whole log pass over them |
| A rollback that forgets only a setting, a quota or a revocation goes unseen | Already fixed | `AdminLedger.decide` notes every admin's change in the same way. `ArchiveRollbackTest.aRollbackThatForgetsOnlyAnAdminsChangeIsFound` |
| Every recovery renumbers the log's last record, which stalls its partition if it is archived | Already fixed | `RenumberedOffsetsTest.afterARecoveryAQuietCompactedTopicIsRead`, and `EachLossTest` consumes to the end after each recovery |
| A forced trim gives records two offsets too | Already fixed | [Renumbered offsets](../renumbered-offsets.md) |
| A backup that is restored a day later drops its tombstones at once | Already fixed | They age by `TidyClock`, which runs only while the cluster does |
| After a restore, a valid commit on a compacted topic is refused | Already fixed | `ArchivedCountsTest.historiesPartAfterRecordsThatCompactionHasDropped` |
| After a recovery, Kafka's partitions begin at the last loss | Fixed | `KafkaArchiveFaultsTest.aLostFileDoesNotHideTheOlderOnes`. A loss that release 0.4 noted counts as a forced trim's |
| The same after a forced trim | Fixed for consumers that have an offset there | [Its file](../bugs/forced-trim-hides-older-files-from-kafka.md) says why the earliest offset stays |
| Readers pass the log's given-up positions with no error | True, and promised | The operator has accepted those positions |
| A name's count can fall to 0, so its messages repeat | Open | It no longer goes back just because the brokers have lost what the bucket has. [Its file](../bugs/name-with-lost-count-repeats-messages.md) has the rest |
