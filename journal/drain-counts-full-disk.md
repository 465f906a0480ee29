# A drain counts a broker whose disk is full

**Found by** an independent test of the fixes, by reading.

**How it showed.** With f = 1, one of three brokers is full. A drain of another is accepted, and publishes are then refused as full.

**Cause.** The root decides a drain, and only a broker knows whether it has room.

**Open.** The node that takes the drain could ask the brokers, as status does. But its refusal would have to use the ticket up at the root, or a late copy could still drain the node. `weft status` names the full broker after the drain, and `weft admin drain N --cancel` undoes it.

**Test.** `DrainBesideAFullDiskTest.noDrainStopsThat`, which is expected to fail.

**Cost.** None.
