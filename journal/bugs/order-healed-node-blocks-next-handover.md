# A slow leader keeps the lead for 10, 20 and then 40 s if another node was slow shortly before

**Open.** An independent test of ordering found it. Four leaders were slowed in turn, and handed over after 0.6, 11.9, 21.8 and 42.8 s.

**Cause.** The list of slow nodes has f places. A node that is quick again keeps its place until its wait is over, so the new finding is dropped. That wait doubles with each finding, of any node.

No fix has been tried yet. A healed node should yield its place, without letting the lead circle when whoever leads is slowest. **Test.** `StalledWorkTest.oneLeaderAfterAnotherIsSlow`.
