# A rollback goes unseen if the voters' clocks go back with their disks

**Found by** an independent test of the fixes.

**How it showed.** All voters went back to a snapshot, with clocks 10 minutes behind. A node that ran throughout reported nothing, and 200 positions were acknowledged again.
In the mirror image the old disks ran with clocks ahead, and the latest ones then found no leader while a relay of that time ran.

**Cause.** Leader terms follow the time of day, and nodes keep the highest that they have heard of. So nobody heard of the new leader.

**Open.** A leader that hears of a higher leader term does nothing about it.

**Test.** `RollbackWithClocksTest`, which is expected to fail.
