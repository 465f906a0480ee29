# A node that came back without its role was never made up for

**Found by** an independent test of the admin's commands.

**How it showed.** A broker restarted as a relay within `repair.delay`. Its copies were never made again, and with one more node killed a read hung. A voter that dropped the `root` role kept its seat, and one kill then stopped the cluster.

**Cause.** Repair, `Catalog.locate`, `Losses` and `VoterReplacer` asked only whether the node was up.

**Fix.** Repair asks whether a holder's copies count, and only a broker takes an inventory. Readers are not sent to a node without the role, and a recovery sees what only such nodes have as lost. Its copies stay listed until they are replaced, as for a node that is down, so putting the role back costs nothing. `VoterReplacer` treats a voter without its role as dead, and a spare takes the seat after `voter.replace.after`.

Absences now add up until a node has been back for `repair.delay`, since one that restarted more often than that was never made up for either.

**Test.** `GoodCopiesTest.aNodeThatComesBackWithoutItsRoleIsMadeUpFor`, `aRecoveryGivesUpWhatOnlyANodeWithoutItsRoleHas` and `aNodeThatRestartsMoreOftenThanTheDelayIsMadeUpFor`; `VoterChangesTest.aVoterThatComesBackWithoutItsRoleIsReplaced`.

**Cost.** The time of a broker's inventory counts towards `repair.delay`. The change to recoveries needs format 3.
