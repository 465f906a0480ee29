# Seeds that no longer voted never joined after they restarted together

**Found by** an independent test of the fixes to voters, on real processes.

**How it showed.** The three seeds were drained, and later restarted at one time. They stayed down in status until the next election, and a
client that knew only them found no leader. Release 0.2 does the same.

**Cause.** A node that starts asks only its seeds for the leader, and a leader announced itself only once.

**Fix.** Once a second the leader calls its seeds that are not up, and one other member that is down (`AbsentNodes`). That also works for
seeds with empty folders or without the root role, which have no roster to go by, and for a member whose seeds are all gone.

**Test.** `VoterChangesTest.retiredSeedsThatRestartTogetherJoinAgain` and `aMemberJoinsAgainThoughAllItsSeedsAreGone`.

**Cost.** One connection a second to each absent seed, and one more while any member is down. A new node still needs one running seed.
