# After a rack had been off for half a minute, all copies were in the other

**Found by** an independent test of the operator's tools.

**How it showed.** Two racks, f = 1. One was stopped for 30 s and came back. With the other down, 0 of 400 messages were read.

**Cause.** Repair had to use the rack that was left. The brokers that returned deleted their copies, and nothing spread segments again.

**Fix.** A broker that returns [takes its copies back](../storage/short-outage-leaves-cluster-full.md). Repair also moves a copy of any segment that is in fewer racks than writers reach from every place on the ring, which covers what was written meanwhile and disks that came back empty. It asks no more than that, or a small rack would be sent a copy of everything.

**Test.** `GoodCopiesTest.aNodeThatIsAloneInItsRackGetsItsCopiesBack`, `whatWasWrittenOrRepairedWhileARackWasAwayIsSpreadOnceItIsBack` and `aSmallRackIsGivenNoMoreThanWritersGiveIt`.

**Cost.** Copying after a rack returns or is added, and for overdue bytes that were hedged into fewer racks. It needs format 3. Status counts machines and not racks, so it does not show when this has ended.
