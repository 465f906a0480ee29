# 40,000 publishers that open at once use up the room for 90,000, and later opens are refused

**Fixed.** Found by an independent test of ordering.

**How it showed.** 11,780 publishers opened, while the shards kept 89,932 identities and refused the rest for ten minutes.

**Cause.** Clients and brokers repeat an open that is answered late, and each copy of one without a name got an identity.

**Fix.** The bucket keeps each open's nonce in [a lease](../identity-leases.md), and gives a repeat by the same user the same identity.

**Test.** `IdentityLeasesTest.copiesOfAnOpenTakeOnePlaceUnderAnyOwner` and `aRepeatedRenewalKeepsItsPlaceInAFullShard`.

**Cost.** About 30 bytes for each publisher without a name, in memory and in each checkpoint. It takes format 5.
