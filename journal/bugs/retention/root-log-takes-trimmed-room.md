# The root's log took the room that a trim had freed

**Found by** `FullDisksTest.noStreamOfRequestsOutgrowsTheRootsFiles`, when other changes shifted its timing.

**How it showed.** On disks that were full to the last byte, a trim of the whole log freed about 8 MiB on each. Status said ready, and the next publish was lost as full.

**Cause.** While the epoch log cannot be stored, its epochs swell the root's state. As soon as there was room, the log and its spare each grew to 3 MiB beyond that
state, which was about to shrink. They took 6 MiB for good. The test had passed with 1 MiB to spare.

**Fix.** On a nearly full disk, those files do not grow ahead of need for 10 s after the disk was full (`LogGrowth`).

**Test.** That one, unchanged.

**Cost.** In those 10 s a voter owns no more space than it had.
