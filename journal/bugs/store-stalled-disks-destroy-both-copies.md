# Disks that stalled for over 20 s made brokers destroy both copies of a segment

**Fixed.** An independent test of disk faults found it.

**How it showed.** Both holders' disks stalled for 23 s while a closed segment's file was renamed. Afterwards both files were mostly holes, and none of 1,965 messages could be read.

**Cause.** The rename was given up, and took effect later. The store kept the old name, created an empty file under it, added the last blocks, and renamed that over the good file.

**Fix.** A copy [remembers both names](../failed-disk-calls.md) until an open shows which is right. Opening a stored file no longer creates one. A file that may have holes never gets a sealed name. Files that 0.4 left side by side are pieced together.

**Tests.** `FailedCallsTest`, on a simulated disk whose failed calls take effect.

**Cost.** None known.
