# A member that stayed joined while its user's rights changed made its group skip a topic

**Found by** an independent test of variants of fixed bugs.

**How it showed.** A user with a certificate lost the right to one of two topics between two heartbeats. Its standby reconnected, kept its membership and took over. When the right came back,
the group went on with no refusal, and had passed that topic's messages in between.

**Cause.** A group that names no topics compared rights only at a join, and only a join marks the topics that it drops.

**Fix.** A node passes on a limited user's heartbeats and commits with its present rights (`KeepLimited`, `CommitLimited`). If the group names no topics and was joined with other rights, they are refused as `DENIED`.
So nothing is committed under rights that no join has noted. The member's next open is a join, which marks what is dropped. Members that name their topics are not affected.

**Test.** `ChangedRightsTest`.

**Cost.** A standby whose rights change ends, as an active member does. The two requests are new between nodes, and wait for format 3. Clients of every release are covered.

This left out a member whose user gets the right to all topics, which was [fixed later](member-widened-to-all-not-ended.md).
