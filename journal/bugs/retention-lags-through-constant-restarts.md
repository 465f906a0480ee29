# Retention lags by several seconds while reads are slow and the leader restarts every second

**Open.** It is a test of release 0.3, which met it by slowing publishers.

**How it showed.** Each fetch takes a second, and the leader restarts after each 2,000 messages. Under 12,000 should be kept. Four seeds peaked at 8,000 to 18,000, and came down again. Nothing is lost.

**Cause.** An indexer begins anew whenever its node's buckets change, and needs a few round trips before it has stored anything.

**What was tried.** [A quicker start and a trim point at the log's end](retention/restarts-outrun-slow-trims.md) brought it down from 27,800. A prototype with one indexer for each shard, which so kept its counts when its node gained other buckets, did not help.
Twelve seeds peaked at 6,000 to 18,000, and six were over the bound, as were six without it. At this load all shards gather on one node and move together, so there are seldom counts to keep.

A trace of the worst seed shows the trim waiting for its counts while the shards moved every 5 to 9 s. The peaks also include bursts of up to 6,400 messages that had waited for a takeover.
Not tried: a standby that counts ahead of its takeover.

**Test.** `SlowTrimTest.itKeepsPaceThoughTheLeaderRestartsAfterEachSecond`, expected to fail. It tries twelve seeds, since a single one passes about half of the time.
