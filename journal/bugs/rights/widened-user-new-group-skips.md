# A member that opened just after its rights were widened skipped a topic

**Found by** an independent test of the operator's tools.

**How it showed.** A user with a certificate was revoked, and created again with the right to a second topic. A new group that named no topics got only part of that topic, and committed to the end with no error.

**Cause.** Each node has its own copy of the users, which is up to 500 ms old, or 15 s if the node is cut off from the root. A certificate is the same before and after, so a feed server
filtered by the old rights while the join and the commits went through a node that had the new ones. Nothing tied a pull to the rights of the join.

**Fix.** The answer to a join carries the read scope that the group has on record. The member sends it with each pull that names no topics (`OpenScopedPull`), and a server refuses the pull if the connection has another scope.
A connection's rights never change, so whatever is left out of a member's pulls is left out by the rights of its join. That holds for narrowed rights and for old connections too, and needs no clock.
The refusal is a passing one, so the member goes on at another server. If it is the member that has the old rights, its heartbeat ends it as before.

A shared tail can name no topics even if its members do. Once a member of a group is in it, it asks for the scope of all topics.

That alone was not enough: on real nodes, 3 of 17 members then joined through a node that still had the old rights, read by those everywhere, and committed past all of the new topic.
So a node asks the root before it passes on a join that names no topics, from a user with a certificate and limited rights. If the user has changed, the join is refused as `DENIED`. This covers clients of every release.

**Test.** `UnequalRightsTest`.

**Cost.** `Joined` has a new field, and there is a new notice. Both wait for format 3. Such a join takes some tens of milliseconds longer, and waits while the root has no leader. Members of earlier releases are [not covered](older-member-skips-under-old-rights.md).
