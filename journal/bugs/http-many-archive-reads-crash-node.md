# Many HTTP readers of an archived topic ran the node out of memory

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** 450 clients read 40 archived messages of 1 MiB, and the node ended within 40 s.

**Cause.** `ArchiveSource` bounded each reader's answers, and nothing bounded their sum.

**Fix.** Answers count in the share of their reader's loop, also for Kafka's scans and the archiver. `ArchiveTurns` lets a few requests be open, and begins none while the share is spent.
Reserving each answer's size beforehand lost: one message can be larger than the share, so requests would go one at a time, and a silent store would hold the memory of the log's readers.

**Test.** `HttpMemoryTest.readersOfTheArchivesLargestMessagesTakeTurns`.

**Cost.** Inside a node, a reader of the whole log has one request to the archive open, where it had up to four. Clients are as they were.
