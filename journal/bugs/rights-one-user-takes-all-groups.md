# One user's groups can take all the room, and another user's first group is refused

**Fixed.** An independent test of rights suspected it from the code.

**How it showed.** After one user had made 64 groups in a bucket, another's first group there was refused.

**Cause.** `GroupQuota` bounded a bucket's bytes and a shard's memory, and knew no user. Nor did a Kafka listener's limits on the groups that it holds.

**Fix.** Joins, resets and commits of offsets carry their user, which the node that takes them sets, and a listener passes on. A group that has none gets it by the record `OwnGroup`, from format 5 on. `Reserve` then applies to all of these limits. An older group counts for the first user who uses it.

**Test.** `oneUserLeavesRoomForOthersGroups` in `UsersApartTest` and `KafkaUsersTest`, and `SharedLimitsTest.oneUserLeavesTheMemoryForGroupsToOthersAlsoAfterARestart`. The listener's own limits have no test with two users.

**Cost.** One user gets 90% of each limit, so 57 groups in a bucket. The marks that come with a member's commit may still use the reserve, since leaving them out changes what the group is told. With more than eight shards, what a user has borrowed beyond its shard's part can fill that shard once the node has no more to lend.
