# Retention lags by several seconds while reads are slow and the leader restarts every second

**Open.** It is a test of release 0.3, which met it by slowing publishers.

**How it showed.** Each fetch takes a second, and the leader restarts after each 2,000 messages. Under 12,000 should be kept. Four seeds peaked at 8,000 to 18,000, and came down again. Nothing is lost.

**Cause.** An indexer begins anew whenever its node's buckets change, and needs a few round trips before it has stored anything.

**What was tried.** [A quicker start and a trim point at the log's end](retention/restarts-outrun-slow-trims.md) brought it down from 27,800. An indexer that keeps its counts when its node gains other buckets was not built.

**Test.** `SlowTrimTest.itKeepsPaceThoughTheLeaderRestartsAfterEachSecond`, expected to fail. It tries twelve seeds, since a single one passes about half of the time.
