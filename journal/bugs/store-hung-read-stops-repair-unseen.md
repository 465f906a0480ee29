# One file whose reads hung stopped all repair onto its broker, which still counted as fit

**Fixed.** An independent test of disk faults found it.

**How it showed.** The scrub reached the file. After another broker was killed, 11 segments stayed short of copies.

**Cause.** The scrub, repair and offers share a thread, and a node's only disk had no time limit.

**Fix.** `TimedReads` limits reads of the medium on such a disk to 20 s. The file then fails at once until that read ends or the file is replaced, so it is repaired like any unreadable one.

**Tests.** `FailingFoldersTest`.

**Cost.** Each such read is handed to another thread and copied once more. Not measured. At most 64 files may hang.

**Limit.** Fetches through the page cache have no time limit. Those that began before a check met the file keep their threads.
