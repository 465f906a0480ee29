# `--read '*'` gave other users' groups, names and notes

**Found by** an independent test of rights and limits.

**How it showed.** Such a user fetched segments by number, and found another user's group, publisher name and notes in them.

**Cause.** A replica served a segment of any kind to whoever may read every topic. Slices and checkpoints hold the shards' state. Any user could also ask where a segment is.

**Fix.** Only an admin or a node is served a copy that the replica does not know to hold batches. Others are told "not here". `Locate` needs `--read '*'`.

**Test.** `HiddenFromUsersTest.theRightToReadEveryTopicGivesMessagesAndNothingElse`, `noSegmentOfAnyNodeGivesItAGroupANameOrANote` and `aUserWithoutItIsNotToldWhereASegmentIs`.

**Cost.** A broker that has restarted learns its copies' kinds from its inventory. Until then such users read from the other replicas.
