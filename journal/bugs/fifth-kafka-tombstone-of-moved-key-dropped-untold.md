# A reader can keep a moved key, untold, if its hidden tombstone names a partition and follows a newer value

**Open.** Found by an independent test of [the fix for hidden tombstones](hidden-tombstone-dropped-untold.md), which left it.

**How it showed.** Keys were written over HTTP before and after a partition was added, and deleted by a Kafka producer. `DeleteRecords` hid the new partition. A group that had read the first values kept 9 of 20 keys after a cleaning and a trim.

**Cause.** `Merge.hasMoved` is false for a record that names its partition. The hidden newer value replaces the old one, so nothing seems to need the tombstone, and it goes at once.

**What is left to try.** Let `hasMoved` go by the key's own hash, as `ScatteredKeys` does.

**What to do.** Write and delete a key with one kind of client.

**Test.** `HiddenTombstonesTest.itAlsoGetsOneThatNamesItsPartitionAndFollowsANewerValue` is expected to fail.
