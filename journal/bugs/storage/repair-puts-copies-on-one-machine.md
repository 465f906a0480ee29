# Repair left two copies on one machine, and deleted the good one

**Found by** an independent test of storage.

**How it showed.** At f = 2, two nodes were down for 15 s. Afterwards segments lay on two machines with status healthy, and losing those two lost acknowledged messages.

**Cause.** Only writers knew of machines. The catalog chose which holder to drop by its state and id, and shedding, repair and status counted nodes.

**Fix.** `ReplicaPlacement.isEnough` is the one test, for all of them. Of the holders and a new copy, the catalog keeps those on the most machines first. A broker deletes a copy only once the others are enough, and offers it if the catalog would be better off with it.

**Test.** `GoodCopiesTest.repairAroundTwoNodesLeavesCopiesOnThreeMachines`.

**Cost.** The choice of holders, and the requests `AskWanted`, `CopyFound` and `CopyReplaced`, need format 3. Before that, a leader of this release keeps the good copy from being deleted, and it is listed again when the upgrade ends.
