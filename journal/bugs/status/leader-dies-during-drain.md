# One kill during the drain of a healthy voter stopped the cluster until that node was back

**Found by** an independent test of ordering, on real processes.

**How it showed** The leader was killed after the entry that vacated the drained voter's seat. The other follower needed its vote, and
nothing was published for the 75 s that the test waited.

**Cause** The seat was vacated before it was filled, which uses up a fault although none has happened.

**Fix** The spare is seated beside a voter that still runs, with a vacant seat to keep the number odd, and then the voter and that seat go.
Each quorum overlaps the next, and f failures are survived throughout. If the spare falls silent, the voter stays. `Consensus.voters` names
the old voter until the overlap ends, so a backup never has an even number.

**Test** `ChangingVotersTest.anyNodeMayDieDuringADrain` kills each node at 20 moments, and 8 moments failed. `spec/succession.pml` has the
overlap, and fails with `SWAP_AT_ONCE`.

**Cost** The quorum is one larger for a tick or two. An older voter would not end an overlap, so drains keep the old steps until the cluster
has format 3.
