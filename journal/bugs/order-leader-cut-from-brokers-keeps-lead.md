# A leader that is cut off from the brokers, but not from the voters, keeps the lead and declares all brokers dead

**Open.** An independent test of ordering found it. Nothing was acknowledged for 31 s, and the status blamed three healthy brokers.

**Cause.** A leader that reaches most voters condemns nodes on its own word. `SlowNodeDetector` should hand the lead over first, but it measures only after trouble with voters or shards' owners, and never measures dead members.

No fix has been tried yet. The leader should hand over before it condemns brokers that other voters reach. **Test.** `StalledWorkTest.theLeaderIsCutOffFromTheBrokers`.
