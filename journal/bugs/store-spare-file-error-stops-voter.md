# A voter stopped after one error in lengthening its spare file

**Fixed.** An independent test of disk faults suspected it, for a sync that finds the disk full.

**Cause.** Every error in the root's folder stopped the voter, though the spare holds nothing.

**Fix.** The voter goes on, and tries again.

**Test.** `HalfWorkingDiskTest.votersGoOnIfTheirSpareFileFailsToGrow`.

**Cost.** None. A spare that cannot be made for the next snapshot still stops it.
