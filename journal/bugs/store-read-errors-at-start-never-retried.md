# Read errors during a start stopped the log after they had passed

**Fixed.** An independent test of disk faults found it.

**How it showed.** All nodes met read errors for some seconds as they started. 50 s later 8 segments had "lost all their copies", and a recovery offered to give up 100 intact messages.

**Cause.** An extent or an open file that a start could not read was left for the next start.

**Fix.** `FolderScan` remembers where it failed, and tries that block every 2 s. It then scans the file again, joins what it finds to the copies, and has the broker take a new inventory. A folder with unread files no longer counts as empty.

**Tests.** `PartlyReadCopiesTest` and `FailedCallsTest`.

**Cost.** The new inventory closes the broker's open segments.

**Limit.** A recovery's plan that is made while the errors last does not name the unread files. A journal of 0.3 that cannot be read is tried again only at the next start.
