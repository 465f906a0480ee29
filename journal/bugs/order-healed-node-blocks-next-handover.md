# A slow leader keeps the lead for 10, 20 and then 40 s if another node was slow shortly before

**Fixed.** An independent test of ordering found it. Four leaders were slowed in turn, and handed over after 0.6, 11.9, 21.8 and 42.8 s.

**Cause.** The list of slow nodes has f places. A node that is quick again keeps its place until its wait is over, so the new finding is dropped. That wait doubles with each finding, of any node.

**Fix.** A healed node yields its place if the present leader has had a calm second, which shows that the work itself makes nobody slow. That time doubles with each turn of all voters.

**What failed.** That alone passed in the simulator, but the third hand-over on processes still took 44 s. The voters took two quick hand-overs for elections in vain, and while the lead churns nobody is listed. A hand-over no longer counts as such.

**Test.** `StalledWorkTest.oneLeaderAfterAnotherIsSlow`, `oneLeaderAfterAnotherIsVerySlow` and `theLeadMovesEverMoreSeldomIfLeadingMakesANodeSlow`.

**Cost.** A leader that is slow from its first second still waits for a place, since it cannot be told from one that the work makes slow.
