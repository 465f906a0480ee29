# A batch that waited out a cut was sent under an expired identity

**Found by** an independent test of leads from reading the code.

**How it showed.** With `publisher.expiry` at 5 s and a cut of 16 s, a line that had never left ended the publisher as "unknown".

**Cause.** The publisher looked at its identity's age when it took a batch, and not when it sent it. And a batch that was written to
a dead connection counts as sent, while the shard had forgotten how far the identity got.

**Fix.** The publisher looks whenever it is about to send while nothing is under way. A shard remembers the next sequence of the last
4,096 identities that it has expired, and its answer `UNKNOWN` says if a batch lies beyond that. Either way the publisher gets a new
identity, and numbers its batches afresh.

**Test.** `ExpiryTest.aBatchThatWaitsOutACutGoesUnderANewIdentity` and `soDoBatchesThatWereSentIntoACutAndNeverArrived`.

**Cost.** Up to 200 KB for each shard, in memory only. It needs a new client, and the second part new nodes.

**Tried and failed.** The first part alone. On real sockets the client learns of the cut only by writing the batch.

**Left.** The outcome is still unknown if the batch was ordered and its answers were lost for longer than the expiry, or if the shard
changed owner meanwhile. That takes an expiry below `deliveryTimeout` plus `giveUpTimeout`.
