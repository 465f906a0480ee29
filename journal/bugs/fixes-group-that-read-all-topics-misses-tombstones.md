# A group misses tombstones untold after a member of release 0.4 has read the log

**Open.** It is fixed for members that name no topics. Found by an independent test of the fixes.

**How it showed.** A group began in a compacted topic's files. A member that named no topics, or one of 0.4 that added a plain topic, then got ten deleted keys' values from the log. After a trim the group got neither their tombstones nor an error.

**Cause.** These members commit without [marks](../accepted-losses.md), so the group's mark that it has read only files stays. So does every member until an upgrade from 0.4 has ended.

**Fix, in part.** A member that names no topics always reads the log. So the group's shard removes the marks of tombstones before its commit.

**What is left.** A commit without marks by a member that names topics does not say whether it has read the files or the log. Removing the marks then too would stop each group of 0.4 that restarts in the middle of a compacted topic.

**Test.** `DroppedTombstonesTest.soDoesOneWhoseMemberNamedNoTopics`. `soDoesOneWhoseMemberSpokeTheReleaseBefore` is expected to fail.
