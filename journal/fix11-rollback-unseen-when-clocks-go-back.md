# A rollback goes unseen if the voters' clocks go back with their disks

**Found by** an independent test of the fixes.

**How it showed.** All voters went back to a snapshot, with clocks 10 minutes behind. A node that ran throughout reported nothing, and 200 positions were acknowledged again.
In the mirror image the old disks ran with clocks ahead, and the latest ones then found no leader while a relay of that time ran.

**Cause.** Leader terms follow the time of day, and nodes keep the highest that they have heard of. So nobody heard of the new leader.

**Open.** A leader that hears of a higher leader term does nothing about it. The design below passed both tests and both scripts, but was not tested widely enough to be released.

The leader commits a command of format 3 that begins a leader term above the one it has heard of, by a random step. The checks for a rollback then work as with right clocks.
The command declares no rollback, and does only what an election with a later clock does. A deposed leader cannot commit it.

The leader may do so only if the higher term's node is itself, or a voter that follows it now. Otherwise that term may be of a root that still runs, as after a recovery
during a partition, and the replaced root would draw the new one's nodes away. Asking that node whether it leads is not enough, since silence proves nothing.

That leaves the rollback unseen while the forgotten leader's node is down or no voter. For that case a node in doubt could ask the voters for the root's leader term behind a barrier.
A lower one than its view had before, of the same origin and history, proves the rollback. The voters would also have to forget the higher term, which any node can tell them again.

**Test.** `RollbackWithClocksTest`, whose two cases are expected to fail. Both pass with right clocks.
