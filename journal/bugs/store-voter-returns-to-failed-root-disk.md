# A voter whose root disk took no writes stopped at every start, and never moved to its other disk

**Fixed.** An independent test of disk faults found it.

**How it showed.** Writes below the first of two folders failed, while its files still read. Three starts of three ended with "cannot use the root's log".

**Cause.** A start chose the folder where the root's files were last written, without writing to it.

**Fix.** `HomeFolder` tests it with a synced write. If that fails on a disk that is not full, it copies the root's log and the revoked keys to a disk that passes. The copy gets its name only once it is whole, and the original is kept. So a passing error on all voters empties none.

**Tests.** `FailingFoldersTest`.

**Cost.** One sync at each start of a node with several disks.

**Limit.** The folder that was last used is found by the files' times. A move leaves a file that is dated after all of the old folder's, so a clock that steps back later does no harm. If the old disk was absent at a start, and the clock is behind, a later start may take it again. That counts as an old disk.
