# While retention was behind, a publisher with a slow link could get nothing through

**Found by** following up a suspicion about [the trickle](../retention/large-messages-stop-all-publishers-in-retention.md). Release 0.2 does not have it.

**How it showed.** In the simulator, with a round trip of 2.4 s to the brokers, one of 30 small messages timed out after 30 s, though the lanes had room. Others took up to three round trips.

**Cause.** A publisher earns its share from when it first asks a lane. The lane forgot it after 2 s without a request, with all that it had earned. One that asked less often, or asked other brokers in between, began at nothing each time.

**Fix.** A refused publisher that stays away loses its share, but keeps what it has earned. A lane remembers 16,384 of those. Nothing more is earned than before, so a lane stays within its rate.

**Test.** `TrickleSharesTest`. With the fix, those 30 messages took two round trips at most.

**Cost.** Up to 1 MiB for each lane while retention is behind.

**Also checked.** A lane never takes more than its rate has allowed since retention fell behind. But what waiting publishers have earned does not count against the room until they spend it.
So the log can pass its bound by a batch for each publisher and lane that it asks: 100 publishers added 1.6 MB where 1.25 MB were left. The manual says so.
