# One user within its quota uses up the `Idempotency-Key`s of all users for a day

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** After one user's 13,964 tiny requests, another's first ten keys all got 507.

**Cause.** A shard counted all names together, and HTTP opened every key in the node's name.

**Fix.** The last tenth is for users who have less than is left, as with topics. `Reserve` has that rule for every limit. `IdentityRoom` applies it to publishers, names, Kafka's producers and keys. HTTP passes the user on, and the bucket stores it. Keys also get a twentieth of the names when others have taken half. Keys from before format 5 count as nobody's.

**Test.** `SharedLimitsTest`, and `UsersApartTest.oneUserLeavesKeysToOthers` on a real node.

**Cost.** One user who is no admin gets 90% of each of these limits. A key takes about 60 bytes more.
