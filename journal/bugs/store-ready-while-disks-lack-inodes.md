# Status and `/ready` said ready while disks without free inodes let no publish through

**Fixed.** An independent test of disk faults found it.

**How it showed.** Two of three brokers could make no file. A publish failed after 30 s, while every probe said ready.

**Cause.** The disk's test overwrote an existing file, and cleared the doubt that failed appends had raised. Only free bytes made a disk full.

**Fix.** After a doubt the test also makes and writes a new file. While that fails, the disk counts as having no free space. Its copies still count.

**Tests.** `NoInodesTest`.

**Cost.** Such a disk is found by the first append that fails, and is used again up to 5 s after it has inodes.
