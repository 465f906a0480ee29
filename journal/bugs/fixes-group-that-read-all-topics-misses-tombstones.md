# A group missed tombstones untold after a member that commits no marks had read the log

**Fixed.** Found by an independent test of the fixes.

**How it showed.** A group began in a compacted topic's files. A member that named no topics, or one of 0.4 that added a plain topic, then got ten deleted keys' values from the log. After a trim the group got neither their tombstones nor an error.

**Cause.** These members commit without [marks](../accepted-losses.md), so the group's mark that it had read only files stayed. So does every member until an upgrade from 0.4 has ended.

**Fix.** The group's shard removes the marks of tombstones before such a commit, if that lies above where the log began when the member joined. A join does the same for commits that a shard of 0.4 took. Other members send these marks with each commit.

**What would not do.** Removing them at every such commit would stop each group of 0.4 that restarts below the log. Removing them only when the topics change would miss a member that has sought.

**Tests.** `DroppedTombstonesTest.aGroupWhoseMemberNamedNoTopicsNeedsTheTombstonesAgain` and the four after it.

**Cost.** A member of 0.4 that restarts above the log's start reads the log in place of the files. If a trim has passed it meanwhile, it is told, though it may have read only files.
A shard that takes over knows only the log's present start, so it cannot judge what such a member read before an earlier trim.
