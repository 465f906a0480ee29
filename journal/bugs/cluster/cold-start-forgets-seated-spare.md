# A cold start passed over a spare that had just been seated, and lost acknowledged messages with one lost disk

**Found by** an independent test of ordering, on real processes.

**How it showed** A follower was killed between the entry that vacated a seat and the one that seated the spare. Later all nodes stopped,
the leader lost its disk, and the spare started last. The log's end went from 110 to 10 in the same history.

**Cause** A cold start waited for the seats of the best log that it heard of. In the follower's log the spare was still a learner, though
the leader and the spare had committed entries since.

**Fix** A cold start waits for every node that can have voted under that log's members, the ones before or the next (`Members.witnesses`):
the seats, and the learners that wait for a vacant one. The decision moved from `Restart` to `ColdStart`.

**Looked at too** A cold start also waits for the dead node of a vacant seat. That is needed: the entry that vacated it may never have
committed, and that node may hold what a later leader did. `succession.pml` loses a commit without it (`SKIP_VACANT`). The node is still
listed as a voter, and may start with an empty folder.

**Test** `ChangingVotersTest.aColdStartWaitsForTheSpareOfADeadVoter` and `...OfADrainedVoter` kill the follower at 20 moments, and two of
each failed. `RandomSuccessionTest` draws replacements, faults of any node's disk and cold starts with latecomers, and lost entries at seed
66 of 100. `spec/succession.pml` holds in 12 million states, and fails with `SKIP_LEARNER`. `SimulationTest.soDoesOneInWhichVotersChange`
drains nodes of whole clusters under the random faults.

**Cost** A cold start in the middle of a replacement waits for one more node. No format changed.

**Tried and failed** The first `RandomSuccessionTest` passed 600 seeds on the old rule. It started the latecomers after 500 ms, and a round
that asks a machine without power takes that long, so no cold start ever ended without them.
