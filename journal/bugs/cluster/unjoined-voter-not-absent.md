# A first voter that never joined was not listed as absent

**Found by** a reading of the status. It was then shown in the simulator.

**How it showed.** Voters that took part in a new cluster's first election, and died before they were members, were in neither `nodes` nor `absent_voters`.
With two of five gone in this way, the status met the manual's condition for stopping the next node, and said that the voters survive one more failure. They survive none.

**Cause.** Absent voters, and the size of a majority, were worked out from the members that vote, and not from the seats.

**Fix.** The leader lists every voter that is no member as absent, the answering node only adds to that list, and `Survival` counts absent voters among the seats.

**Test.** `ReadinessTest.votersThatNeverJoinedAreAbsent`.

**Cost.** None.
