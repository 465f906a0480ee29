# A voter whose disk hung counted as present for ever

**Found by** an independent test of the core, on real processes.

**How it showed.** A follower's disk was frozen. Status showed no absent voter, and no spare took its vote. One restart of another voter then
stopped the log.

**Cause.** A voter was judged by its echoes and its membership, and neither waits for a disk.

**Fix.** The leader watches what each voter stores, itself included (`StalledVoters`). One that lacks a committed entry for 5 s is absent, and
counts as dead for `voter.replace.after`.

**Test.** `FailingVoterDiskTest.aVoterWhoseDiskHangsIsAbsentAndThenReplaced`.

**Cost.** A voter whose syncs take over 5 s shows as absent meanwhile. For those first 5 s, status still counts a hung one.

**Tried and failed.** Weighed and not built: stopping a node whose write does not end. A stall of all disks would then stop all voters.
