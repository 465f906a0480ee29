# In an upgrade with Kafka listeners, retention goes on while a node of 0.3 leads

**Fixed.** An independent test of upgrades found it.

**How it showed.** One follower of three listeners was upgraded, with `retention.time=15s`. The 100 records published next were trimmed when due, though the upgrade's notes say that nothing is trimmed until it ends. The consumer was told, by `OFFSET_OUT_OF_RANGE`.

**Cause.** Only an upgraded leader holds trims back, in `LegacyTrims`. One of 0.3 goes on, and upgraded voters must apply its trims, or their state would differ from that of the others.

**Fix.** An upgraded voter that follows a leader of 0.3 stands for election, in `LeadClaim`. Sending that leader `StepDown` would not do: it picks the first follower with the longest log, so two old voters could pass the lead between them. Nothing can stop trims before the first voter is upgraded, so the manual says to begin with one.

**Test.** `OldRequestsTest.itsRetentionEndsOnceAVoterIsUpgraded`. The simulator runs no code of 0.3, so the test sends that leader's commands itself.

**Cost.** The lead moves at the upgrade's start. Under load that can take more than one election.

**Since 0.6** no node of 0.3 is [spoken to](../old-releases.md), so `LeadClaim` and its test are gone.
