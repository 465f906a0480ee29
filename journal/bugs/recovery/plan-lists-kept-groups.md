# A recovery's plan says that a group goes back, though it keeps its last commit

**Found by** a review of the tests.

**How it showed.** In the simulator, a plan listed two groups that a running sequencer remembered in full. The position that it named was right.

**Cause.** A plan lists every known group and name of a bucket that goes back, since one that is not listed there is lost. Its text said of all that they go back.

**Fix.** It says "goes back to position 7, or stays there". The plan cannot say which: the lost records may not have touched that group, and the sequencer that remembers it may be of an earlier generation.
To leave such groups out would claim more than is known, and `weft admin trim` would then restart a log at their cost.

**Test.** `TrimCommandTest.aPlanDoesNotClaimThatEveryGroupWhichItListsLosesCommits`. `LossRecoveryTest` checks the positions.

**Cost.** None.
