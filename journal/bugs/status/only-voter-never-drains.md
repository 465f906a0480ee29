# With f = 0, the drain of the only voter waited for ever

**Found by** an independent test of ordering, on real processes.

**How it showed** Shards and copies moved, the vote never did, and the command neither ended nor was refused.

**Cause** A leader that was to be replaced first handed the lead over, and there was nobody to take it. A single seat could not be vacated
either.

**Fix** The spare is seated beside the voter, takes the lead, and removes it: see
[leader-dies-during-drain](leader-dies-during-drain.md).

**Test** `ChangingVotersTest.theOnlyVoterCanBeReplaced` and `VoterChangesTest.theOnlyVoterCanBeDrained`.

**Cost** It needs format 3, so during an upgrade the drain waits until that has ended.
