# A reader can keep a moved key, untold, if its hidden tombstone names a partition and follows a newer value

**Fixed.** Found by an independent test of [the fix for hidden tombstones](hidden-tombstone-dropped-untold.md), which left it.

**How it showed.** Keys were written over HTTP before and after a partition was added, and deleted by a Kafka producer. `DeleteRecords` hid the new partition. A group that had read the first values kept 9 of 20 keys after a cleaning and a trim.

**Cause.** `Merge.hasMoved` is false for a record that names its partition. The hidden newer value replaces the old one, so nothing seems to need the tombstone, and it goes at once.

**Fix.** Now [a key has one history](../one-history.md), whoever placed it. The floor reaches Weft's readers with the cleaning that flags the first value. A group that began later never gets that value, and one that began earlier is told.

**Tests.** `HiddenTombstonesTest.alsoIfItsTombstoneNamesItsPartitionAndFollowsANewerValue` and `aGroupThatHadGotTheValueBeforeIsTold`.
