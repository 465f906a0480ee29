# Amid an earlier reshard, `admin reshard` can return before the shards are equal

**Fixed.** An independent test of ordering suspected it from the code. It has not been seen on real processes.

**Cause.** The command compared only the number of shards. On the way from two to four there are three unequal ones.

**Fix.** It waits until each shard has its share of the buckets.

**Test.** `ShardCommandsTest.aReshardIsNotDoneWhileItsShardsAreUnequal` gives the check such a state.

**Cost.** None.
