# A spare that came back with its log undid an accepted rollback

**Found by** an independent test of the fixes to histories, on real processes.

**How it showed.** The voters were rolled back, the loss was accepted, and more messages were acknowledged. At the next cold start a
spare brought the log from before the rollback. The voters copied it, and the accepted history was gone. Release 0.2 does the same.

**Cause.** Accepting began a history and kept the era. The forgotten log had seen more elections, so it was the better one by its term.
A node that had slept through the rollback also went unnoticed once the root's view had passed its version, and added the new changes
to its forgotten view.

**Fix.** Accepting begins an era, so Raft's own order agrees with the histories, for logs and rosters alike. A node names its view when
it follows another's, and stops if the leader's `LeaderTerms` rule that view out.

**Test.** `TwoTimelinesTest.aLogThatAnAcceptedRollbackHasGivenUpNeverComesBack`, `aNodeThatSleptThroughItStopsHoweverFarTheRootHasGone`
and `UpgradeStepsTest.aRollbackInAnUpgradeCanBeAccepted`.

**Cost.** Accepting takes one election. Format 2 cannot record an acceptance, so during an upgrade the era begins as after a recovery, and
every node stops once. That needs a leader of this release. A node that sleeps through more than 64 elections is not told by its view.

**Tried and failed.** Weighed and not built: ordering logs by their histories instead of a new era. A running voter would have to replay
its log for every survey, to see a branch that it has stored and not yet applied.
