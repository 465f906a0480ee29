# A damaged copy on a disk that returned hid the repaired copy on the broker's other disk

**Fixed.** An independent test of disk faults found it.

**How it showed.** A disk dropped out with one block damaged, and its copies were made again on the second. When it came back, and the other broker lost its disks, readers got 1,924 of 12,000 messages and the log stopped.

**Cause.** Of two sealed copies the store always took the first disk's. Checks, fetches and a recovery's measure never tried the other.

**Fix.** [Rival copies](../failed-disk-calls.md) are read as one, and the one that reads back whole is kept.

**Tests.** `RivalCopiesTest`.

**Cost.** Each read looks for its segment on all of the broker's disks, in memory. Not measured.
