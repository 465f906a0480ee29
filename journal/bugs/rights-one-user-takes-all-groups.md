# One user's groups can take all the room, and another user's first group is refused

**Open.** An independent test of rights suspected it from the code.

**Cause.** `GroupQuota` bounds a bucket's bytes and a shard's memory, and knows no user. The other shared limits keep their last tenth for users who have little.

**What is left to do.** Store each group's creator, have Kafka's coordinator pass its user on, and apply `Reserve` to both bounds. That has not been tried. Meanwhile an admin can delete groups.

**Test.** `UsersApartTest.oneUserLeavesRoomForOthersGroups` is expected to fail.
