# After a promotion, a new client with both clusters' addresses failed

**Fixed.** Found by an independent test before release 0.6.

From the old primary's return until it failed back, such a client ended with "the cluster has been replaced or recovered".

**Cause.** It took the history of the first node that it met, and only then followed that node's pointer to the primary, which has another.

**Fix.** A client that has no history yet takes none from a cluster that it leaves.

**Test.** `FailbackTest#aNewClientOfBothClustersUsesTheNewPrimaryWhileTheOldOneHasYetToFailBack`.
