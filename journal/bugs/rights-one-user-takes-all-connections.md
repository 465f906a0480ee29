# One user within its quota takes every connection, and the admin cannot get in to revoke it

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** With 1,692 idle HTTP connections of one user, another's publish and the admin's `tokens revoke` both failed.

**Cause.** `ConnectionLimit` counted all users together.

**Fix.** The last tenth is for users who have less than is left, as with topics. `Reserve` has that rule for every limit. The very last places are for admins. Weft's, Kafka's and HTTP's connections all count.

**Test.** `ConnectionLimitTest`, and `UsersApartTest.oneUserLeavesConnectionsToOthers` on a real node.

**Cost.** One user who is no admin gets 90% of a node's connections, less the admins' 32 at most.
