# A voter or spare that found a rollback stopped without telling the root

**Found by** a simulator test, when another change shifted its timing.

**How it showed.** A spare with a roster that the rolled-back voters had forgotten stopped with the right cause, and the log went on.

**Cause.** It reported only if the answer that settled the matter was the leader's. Two followers that answered first outvoted it, and it stopped at once.

**Fix.** It tells each node that has answered with a log of its own cluster in turn, until a leader takes the report or ten seconds have passed.

**Test.** `TwoTimelinesTest.alsoIfTheFollowersAnswerItFirst`.

**Cost.** Where no leader can be elected, such a node stops ten seconds later.
