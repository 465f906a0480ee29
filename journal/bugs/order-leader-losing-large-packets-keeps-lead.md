# A leader that receives no full-sized packets stops all publishing, and keeps the lead and its shards

**Fixed.** An independent test of ordering found it, by dropping packets of over 1,400 bytes as a wrong MTU does. Nothing was acknowledged for the remaining 40 s, and the status said ready.

**Cause.** Every sign of health is a tiny message. A broker whose shard is silent connects again, and sends all its descriptors in one large frame.

**Fix.** A broker whose shard is silent [tries the link](../stalled-work.md) with a frame of 10 kB, and reports it.

**Test.** `StalledWorkTest.theLeaderGetsNoFullSizedPacket`. On processes the stall was 1.4 s.

**Cost.** One such frame each way for every 0.5 to 2 s of a stall.
