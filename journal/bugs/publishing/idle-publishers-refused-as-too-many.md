# Idle publishers lost messages as "too many publishers", below the limit

**Found by** an independent test of the core.

**How it showed.** With room for 1,000, 700 publishers rested for half the expiry, and 400 then lost their next message.

**Cause.** Renewing an identity opened a second one and left the first in its place. A publisher that had ended kept its place
too.

**Fix.** The open names the identity that it replaces, in a field that only names used, and goes to the same bucket. The shard
ends the old one and gives its place to the new one in the same slice. A publisher without a name is closed at the shard also
after it has ended.

**Test.** `ExpiryTest.aRenewedIdentityTakesTheOldOnesPlace` and `aPublisherThatHasStoppedAtALossLeavesItsPlace`.

**Cost.** No new record. It needs a new client and new nodes. Closing a publisher that has ended can take 2 s in an outage.
