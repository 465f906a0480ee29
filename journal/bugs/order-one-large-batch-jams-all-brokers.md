# One batch that took over 10 s to copy stopped publishing on all brokers

**Fixed.** An independent test of ordering found it.

**How it showed.** On links of 10 Mbit/s a batch of 16 MB was lost, and another client got no acknowledgement long after that batch's publisher had gone.

**Cause.** A writer took a replica that owed a sync for 10 s for hung, closed the connection, and sent the chunk again from its start, for ever. Reports keep their order, so all later batches waited. Resends carried the batch to the other brokers.

**Fix.** The 10 s now count from when the append's bytes last left the socket. `Transfer` counts only what was waiting when the append became late, so a trickle of later appends does not excuse a sync that hangs.

**Options that lost.** An allowance for each byte guesses the link's speed, and fails on a thinner one. Doubling the limit at each try wastes the link on copies that are thrown away.

**Test.** `LargeBatchTest`, whose four cases failed before.

**Cost.** A connection that hangs is left later by the time that it takes to become late. Batches behind the large one in the same lane still wait for it, or go through another broker.
