# After `publisher.expiry` is lowered, idle publishers that send during a failover end with unknown outcomes

**Fixed.** Found by an independent test of ordering.

**How it showed.** The expiry was lowered to 15 s. Twenty idle publishers sent just as the leader froze, and all ended.

**Cause.** The client went by the expiry that it was told at its open, and the shard by the new one. The next owner could not prove the expiry harmless.

**Fix.** The expiry that was told is part of [the lease](../identity-leases.md). If a shorter one ends the identity, the bucket stores how far it got, and any owner can then prove that a later batch was not ordered. A first try kept the identity for the time that it was told. Lowering the setting then freed no places, and two cases of `ExpiryTest` expect that it does.

**Test.** `IdentityLeasesTest.aLoweredExpiryEndsNoPublisherThatWasPromisedMore`.

**Cost.** 16 bytes in checkpoints for each such identity. Only the last 128 of each bucket are kept, or about 130,000 in all.
