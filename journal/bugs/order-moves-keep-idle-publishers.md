# Dead publishers never expire while their shard moves more often than `publisher.expiry`

**Open.** An independent test of ordering suspected it from the code, and the simulator shows it. The same holds for temporary names. They take up room, so that in the end opens may be refused.

**What to do.** Leave the shards in place for one expiry.

**Cause.** Only a shard's owner knows when it last heard from a publisher, so each generation counts from its own start.

No fix has been built. The log alone cannot tell: a repeated open or batch renews an identity, and leaves no record. Ending such an identity early would give its client an unknown outcome.
So it takes records that mark an identity as idle and as active again, and those marks in the checkpoints.

**Test.** `ExpiryAcrossMovesTest.itExpiresThoughItsShardKeepsMoving`.
