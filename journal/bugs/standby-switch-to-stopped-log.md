# A switch handed a healthy log to a standby that had lost segments

**Fixed.** Found by an independent test of release 0.6, with real processes.

**How it showed.** A standby with f = 0 lost a disk. The primary's status showed no problem, the switch succeeded, and the new primary served 7 of 43 messages and took no publish.

**Cause.** A closed segment never counted as lacking, and a switch compared only settings.

**Fix.** A standby that has lost every copy of a segment asks for a cut that lists everything, and one broker fetches the segment through the ordinary repair. It asks for no hand-over, and loads no last cut, while a segment has no copy on its running brokers. That is the check that guards a failback.
Each question carries the standby's problem, so the primary's status has it too.

**Test.** `GuardedTakeoverTest`: `aStandbyThatHasLostSegmentsFetchesThemAgainBeforeASwitch` and `noSwitchHappensWhileTheOnlyCopiesAreDownAndBothSidesSayWhy`.

**Cost.** No cut loads while lost segments are fetched.
