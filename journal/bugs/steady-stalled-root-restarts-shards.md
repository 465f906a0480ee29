# When the voters' disks hang for some seconds, healthy shards may be restarted twice

**Fixed.** A simulated test of hung disks found it, when an unrelated change shifted its timing. With five voters and the leader's disk back last, it showed for 2 of 40 seeds (8 and 24).

**How it showed.** As the disks came back, every shard got a new generation, and another when the shards were gathered again. That cost time, and no data.

**Cause.** A shard that holds up a closing segment, and has no slice granted for two seconds, gets a new generation. If the disks hung just after a segment had begun to close, that was true of every shard, because the root itself committed nothing.

**Fix.** `SilentShards` goes by a clock that stands still while a commit is overdue, and judges only when that clock has run for half a period.

**Test.** `GatheredShardsTest`: `aRootThatCannotCommitDoesNotBlameThem...` hangs the disks at that very moment, and `disksThatAllHang...` keeps seed 8.

**Cost.** While commits take over 100 ms, a shard that is really stuck gets its new generation later.
