# A broker exited when one of its disks failed so that the folder could not be listed

**Fixed.** An independent test of disk faults found it.

**How it showed.** The second of two disks gave errors for `readdir` too. The node stopped within seconds.

**Cause.** The stream of `Files.list` throws `UncheckedIOException`, and callers catch `IOException`. A listing also left out a file whose `stat` failed.

**Fix.** `FileDisk` throws the cause, and lists an entry that it cannot examine.

**Tests.** `FileDiskTest`.

**Cost.** None.
