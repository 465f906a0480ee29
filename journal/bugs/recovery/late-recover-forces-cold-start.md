# A late copy of an operator's consent could force a later cold start

**Found by** a review of the code, and shown in the simulator.

**How it showed.** An operator let a cold start go on without one voter. At the next outage a copy of that request arrived, and the root started without the voter again,
which can lose acknowledged messages.

**Cause.** `Recover` named nothing, and any waiting voter obeyed it.

**Fix.** There is no root to hold a revision, so each voter names its present wait by a random number, which is good for one consent. The client's revision is made of those numbers.
A log's term and index, which were proposed for this, can be the same at two outages. For an old client the node collects the numbers, and goes on only if the client has not hung up by then.

**Test.** `LateConsentTest`.

**Cost.** Reasoned, not measured: two more rounds among the voters, of up to a second each if one is silent. Voters of earlier releases still obey a bare request.
