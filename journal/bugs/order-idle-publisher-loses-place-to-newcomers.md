# An open, idle publisher loses its place to newcomers, and its messages are then reported lost

**Fixed.** Found by an independent test of ordering.

**How it showed.** Twenty publishers stayed idle beyond `publisher.expiry`, and others filled the shards. All twenty then lost a message to "too many publishers".

**Cause.** A client renewed its identity only at its next message, when the place had gone, and gave up at the first refusal.

**Fix.** `IdleRenewals` renews idle identities after half their expiry, a few at a time. A client that was cut off or frozen for a whole expiry counts as gone. If the shard is full when it returns, its batch waits for room until its timeout.

**Test.** `IdentityLeasesTest.anIdlePublisherKeepsItsPlaceFromNewcomers`.

**Cost.** An idle publisher makes a request about every six minutes, and one that is never closed keeps its place for as long as its client runs. Clients of earlier releases do not renew unasked.
