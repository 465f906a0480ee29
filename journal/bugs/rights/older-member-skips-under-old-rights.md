# A member of an earlier release can skip a topic just after a change of its rights

**Found by** an independent test of the operator's tools. It is what remains of [a fixed bug](widened-user-new-group-skips.md).

**How it shows.** A user with a certificate is revoked and created again with other rights. A member that names no topics reads from a server that still has the old rights, and commits past what that left out.
It takes a client of 0.2 or 0.1, or a member that joined before the cluster had format 3. Tokens are safe, since a new one is unknown to such a server.

**Cause.** Such a member does not know the read scope of its join, so its pulls do not carry it.

**What was considered.** None of these was built.

- Asking the root before each certificate is admitted leaves the connections that are open already, and keeps clients out while the root has no leader.
- Having the creation of a user wait until every node has dropped the old rights would cover old clients. It needs a request that old nodes lack, and waits 15 s whenever a node is down.
  It also rests on timers: a node that resumes from a pause can serve an open connection before it ends it.

**Fix.** Such clients are [refused at the greeting](../../old-releases.md). Every join of a later one returns its read scope, since no node serves a format below 3.

**Test.** `OldPeersTest`. The other cases of `UnequalRightsTest` hold for every member that can still connect.
