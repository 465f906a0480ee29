# A disk that failed for a while kept all its old copies, and no trim freed them

**Fixed.** An independent test of disk faults found it.

**How it showed.** After a trim of the whole log five disks held 1 MiB each, and the one that had recovered held 164 MiB.

**Cause.** A failed deletion was only logged.

**Fix.** `Deletions` remembers the names, of copies, extents and abandoned imports, and tries again while the disk works. Giving a name to a new file calls its deletion off.

**Tests.** `FailedCallsTest`.

**Cost.** One call every 2 s for each file that cannot be deleted.
