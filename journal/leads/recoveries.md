# Suspicions about recoveries and damaged files

| Suspicion | Verdict |
| --- | --- |
| A position that a recovery gives up leaves a kept topic's file, even if that was its last whole copy | True, and [fixed](../bugs/recovery-gives-up-what-a-file-still-has.md) |
| A plan does not name a file that it could not read | True for a damaged object, by reading. A plan lists the bucket and reads no blocks, so it keeps that object. Readers get an error that names it, and [the manual](../../docs/recovery.md#the-archive) says to delete it first |
| `DeleteRecords` below a forced trim's loss moves no floor during an upgrade | True, and it reported success. [It now fails](../bugs/delete-records-in-upgrade-hides-nothing.md) |
| A recovery that loses nothing renumbers a partition's last Kafka record | True of the log's last record, and [fixed](../bugs/recovery-without-loss-renumbers-last-record.md) |
| A search by time fails if only the oldest file is damaged | Fixed. `FileSearch` tested the oldest file first. It now fails only if the unreadable file may have the answer: `ArchiveLossTest.aSearchByTimeNeedsAMissingFileOnlyIfThatMayHaveTheAnswer` |
| Kafka's consumers just stop at a damaged file (row 78) | A fetch's answer has no field for a text. `ArchiveWalk` sends `CORRUPT_MESSAGE` and logs the name, as the guarantees now say |
