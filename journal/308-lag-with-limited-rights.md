# 308. The lag of a group with limited rights

**Problem.** A group that names no topics reads what its members may read, but its lag counted the whole log.

Its shard keeps only a hash of the rights. Storing the patterns would change joins and checkpoints, and leave existing groups wrong until they join
again. So the root looks up a user with that hash, and lists the topics that it may read. If there is none any more, the whole log is counted and
called an estimate. `SecurityTest.aGroupThatNamesNoTopics...` failed before, with a lag of 1 for 0.
