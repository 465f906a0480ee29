# In an upgrade with Kafka listeners, retention goes on while a node of 0.3 leads

**Open.** An independent test of upgrades found it.

**How it showed.** One follower of three listeners was upgraded, with `retention.time=15s`. The 100 records published next were trimmed when due, though the upgrade's notes say that nothing is trimmed until it ends. The consumer was told, by `OFFSET_OUT_OF_RANGE`.

**Cause.** Only an upgraded leader holds trims back, in `LegacyTrims`. One of 0.3 goes on, and upgraded voters must apply its trims, or their state would differ from that of the others.

**A fix to try.** Upgraded voters send `StepDown` until one of them leads. That cannot stop trims before the first voter is upgraded. Nothing has been tried yet.

**Test.** `OldRequestsTest.itsRetentionEndsOnceAVoterIsUpgraded`, expected to fail. The simulator runs no code of 0.3, so the test sends that leader's commands itself.
