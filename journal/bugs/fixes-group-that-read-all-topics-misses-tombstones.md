# A group misses tombstones untold after a member that names no topics, or one of 0.4, has read the log

**Open.** Found by an independent test of the fixes.

**How it showed.** A group began in a compacted topic's files. Such a member then got ten deleted keys' values from the log. After a trim the group got neither their tombstones nor an error.

**Cause.** These members commit without [marks](../accepted-losses.md), so the group's mark that it has read only files stays. So does every member until an upgrade from 0.4 has ended.

**Test.** `DroppedTombstonesTest.soDoesOneWhoseMemberNamedNoTopics`.
