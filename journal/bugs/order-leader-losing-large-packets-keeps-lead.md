# A leader that receives no full-sized packets stops all publishing, and keeps the lead and its shards

**Open.** An independent test of ordering found it, by dropping packets of over 1,400 bytes as a wrong MTU does. Nothing was acknowledged for the remaining 40 s, and the status said ready.

**Cause.** Every sign of health is a tiny message. A broker whose shard is silent connects again, and sends all its descriptors in one large frame.

No fix has been tried yet. Stalled work should raise a suspicion that only full-sized frames clear. **Test.** `StalledWorkTest.theLeaderGetsNoFullSizedPacket`.
