# A revocation that had succeeded took effect again later, and revoked the user's new token

**Found by** an independent test that followed up suspected faults.

**How it showed.** A node was cut off as it passed on `weft tokens revoke`. The user was revoked through another node and created again. The cut healed,
and the new token was revoked.

**Cause.** `RevokeUser` carried only a name, and TCP delivered the copy from a socket that the node had closed.

**Fix.** That of [late admins' commands](../status/stale-admin-command-deletes.md): the revision travels all the way into the root's log. `weft tokens` and
`weft admin revoke` send their changes through the client for that. Revoking a missing user uses a revision too, so it stops an earlier `AddUser`.

**Test.** `LateCopiesTest`, "a revocation, then a new token" and "a user who is revoked".

**Cost.** None beyond that fix's.
