# Lowering publisher.expiry ended an idle publisher as "unknown"

**Found by** an independent test of leads from reading the code.

**How it showed.** The setting went from 10m to 3s, and a publisher's next line failed 20 s later.

**Cause.** The client renews by the expiry that it was told at opening, and the shard expires by the one in force.

**Fix.** The answer `UNKNOWN` now says for how long nothing of that identity can have been ordered: the age of the shard's
generation, or the shortest expiry that it has applied. If all that is under way was first sent within half of that, the client
gets a new identity and sends it again. Otherwise the outcome stays unknown.

**Test.** `ExpiryTest.aLoweredExpiryIsNotNoticed`, and `aBatchThatWasOrderedBeforeItsIdentityExpiredIsNotStoredAgain` for the
other side.

**Cost.** A value that was always 0 has a meaning. It needs a new client and new nodes. It can still fail if the shard changes
owner just as the batch arrives.

**Considered.** Asking the shard before every send after a pause would cost each slow publisher a round trip, since the expiry may
be as low as 100 ms.
