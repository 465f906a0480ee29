# Repair never ended if the emptier of a broker's disks could make no new file

**Fixed.** An independent test of disk faults found it.

**How it showed.** Every order failed with "No space left on device", though the other disk had 2 GiB free.

**Cause.** Disks were chosen by free bytes, and a failed import raised no doubt.

**Fix.** An import that cannot make or write its file raises one, and [the disk then counts as full](store-ready-while-disks-lack-inodes.md).

**Tests.** `NoInodesTest`.

**Cost.** The first order still fails.
