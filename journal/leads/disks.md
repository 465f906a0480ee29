# Suspicions about disks, copies and the root's files

## Trims for space

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| With room for nearly all of an excess, the trim waits for no move | Real, fixed | [The bug](../bugs/admin-nearly-enough-room-trims-log.md) |
| A new leader trims the rest of an excess while a broker is away | Real, fixed | [The bug](../bugs/admin-slightly-lowered-limit-trims-in-restart.md) |
| On nearly full disks segments stay short of copies | True, and kept: repair leaves publishers a sixteenth of what a broker holds | `RepairRoomTest.repairThatLacksRoomIsShownAndGoesOnAsRoomComes` |

## The root's files

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| Read errors of over 6 s count as a lost log | Real, fixed | [The bug](../bugs/store-lasting-read-errors-count-as-lost-log.md) |
| An unreadable roster counts as none | Fixed earlier | `HoldingsReader` reads it again, and meanwhile the node counts as having lost its log |
| A listing omits a file that cannot be examined, so a new log gets a low number | Fixed earlier | `FileDisk.mayBeFile` omits only what is known to be gone |
| A sync that finds the disk full stops a voter | Fixed for the spare. True of the log, and kept | [The bug](../bugs/store-spare-file-error-stops-voter.md). After a failed sync of the log, nobody knows what it holds |
| The files' times choose between two disks' root logs, so a clock step can pick the older | Fixed, unless the first disk was absent at a start | `FailingFoldersTest.norDoTheyReturnWhenTheClockGoesBack`. The voter then has an old disk, which `Restart` allows for, and `HomeFolder` deletes neither log |

## A disk's health

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A disk that fails only reads keeps getting copies | Real, fixed | [The bug](../bugs/store-unreadable-disk-keeps-taking-copies.md) |
| Any error is forgiven on a full disk | Fixed for reads. True of writes, and kept | `HalfWorkingDiskTest`. A full disk gets no batches either way, and the scrub judges each of its copies |
| Each test clears the stall of a hung append | Real, fixed | [The bug](../bugs/store-disk-test-hides-hung-append.md) |
| A failed disk stops the scrub of the others | Fixed earlier | [The bug](../bugs/store-scrub-stops-at-failed-disk.md) |
| An exhausted quota passes the test, and appends return to a disk without inodes | Fixed earlier | `DiskHealth.takesANewFile` also writes. Until that works the disk has no room, which `DiskSet.choose` goes by |
| Indexers' replays slow the scrub | True by the code, and bounded. Not timed | Any delay of appends halves all background work, but `BackgroundBudget` leaves the scrub 384 KiB/s and a 32nd of what is appended |
| A node with two disks exits at its start if one fails reads | False | In that run both had failed. `DiskSet` throws only for the last. `SeveralDisksTest.aBrokerStartsWithADeadDisk` |
| Other listings end the node too | Fixed earlier | All go through `FileDisk.list`, which throws a checked error. `MarkKeeper` tries again |
| Finding the root's folder, or waiting for earlier writes, hangs a start | Fixed earlier | `DataFolders` and `DataFolder` make both within the time limit |
| A recovery's questions wait behind a hung read | Fixed earlier | `CopyChecker` reads the medium, which `TimedReads` limits |

## Copies

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| Errors beside journals of 0.3 lose bytes | Real, fixed | [The bug](../bugs/store-read-error-at-start-deletes-old-journal.md) |
| Fetches and a recovery's measure see only the damaged one of two rivals | Fixed earlier | Both use `DiskSet.open`, which reads rivals as one. `RivalCopiesTest` |
| A start drops a partial file and its extents for an unread sealed file | Fixed earlier | `RivalCopiesTest.eachRecordIsTakenFromAFileThatHasItIntact` |
| A file that a start cannot open is never tried again | Fixed earlier | `PartlyReadCopiesTest.filesAreReadAgainOnceTheErrorsHavePassed` |
| Failed deletions of extents, imports and trimmed copies are forgotten | Fixed earlier | All go through `Deletions`. `FailedCallsTest.whatWasDeletedWhileTheDiskFailedIsFreedOnceItWorks` |
| Opening makes a missing copy, and an extent's failed rename is taken as not done | Fixed earlier | `FailedCallsTest`. `ExtentPool` deletes both names of an extent that holds nothing |
| A short copy or a bad block refuses a whole range to repair or a recovery | Fixed earlier | `Repairer` and `Steps.fetch` both use `Fetcher.fetchSome` |
| An unwritable partial file keeps its extents from being freed | True by the code, and kept | The bytes stay readable there. Other copies still move, and the extents go when that copy does |
| Errors and stalls under io_uring, and disk errors with f = 2 | Not settled | Not tried |
