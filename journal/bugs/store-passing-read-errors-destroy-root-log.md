# Read errors that passed made a starting voter cut its intact root log, and delete the original

**Fixed.** An independent test of disk faults found it.

**How it showed.** Reads of the only whole log failed for 2 s beyond 64 KiB. The log then stopped as rolled back, and none of 101 messages could be read.

**Cause.** An unreadable block was given as zeros, which look like the log's end. A file with a bad block was deleted once it had been replaced.

**Fix.** The log is known to end only where its first bad record, and the place of the next, could be read. Otherwise `HoldingsReader` tries for about 6 s. After that the voter counts as having lost its log, and goes on reading until it succeeds or gets a log from the others. The unread file is then kept as `unread`. An unreadable roster is treated alike. A journal of 0.3 that cannot be read whole is no longer deleted.

**Tests.** `UnreadableLogTest`.

**Cost.** A voter with a bad block among its records starts 6 s later, and keeps one more file.

**What failed.** Counting every longer error as a lost disk [still lost entries](store-lasting-read-errors-count-as-lost-log.md).
