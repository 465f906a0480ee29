# A voter whose disk hung was not listed as absent while a second was down

**Found by** a reading of `StalledVoters`. It was then shown in the simulator.

**How it showed.** With one of three voters down, the leader's disk hung. Status said not ready, and named only the first as absent.

The reading also feared for the leader's memory, which is not at risk. If the others can commit, the leader falls behind, is noticed and hands over, also with one of five down.
If they cannot, it refuses entries once 1,024 are uncommitted.

**Cause.** A voter was stalled if it lacked a committed entry. Nothing commits without a voter that is needed.

**Fix.** It is stalled if it has lacked for 5 s an entry that the leader has. A stalled leader hands over only if the voters that are not stalled are a majority. Fewer could elect nobody,
and the cluster would lose the leader that still answers questions.

**Test.** `FailingVoterDiskTest`: `aLeaderOfThreeWhoseDiskHangsWhileASecondVoterIsDownIsAbsentAndStays` and `soDoesOneOfFiveWhileASecondVoterIsDown`.

**Cost.** None known.
