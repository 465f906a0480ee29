# A group that had got a moved key's value missed its hidden tombstone after a cleaning, and was not told

**Fixed.** Found by an independent test of compacted topics. It is part of what [an earlier fix](floor-hides-tombstone-in-other-partition.md) left.

**How it showed.** A topic got 20 values, a second partition, and 20 tombstones. A floor hid that partition. A group read the values, and went on after a cleaning and a trim. It got 11 tombstones, and no error.

**Cause.** The cleaning dropped each moved key's value, and with it the hidden tombstone. It noted only tombstones that had aged as dropped.

**Fix.** Where partitions were added, it notes hidden ones too, so such a reader gets `TrimmedException`.

| Option | Why not |
| --- | --- |
| Let the tombstone age first | The log has the value for longer than that, so a note is needed anyway. And the floor has asked for it to go |
| Note it only if the same cleaning drops its value | An earlier cleaning may have done that |
| Note it only if its key's hash says that it has moved | Built first. Kafka's producers can choose partitions by another hash |

**Test.** `HiddenTombstonesTest.aGroupIsToldOnceACleaningHasDroppedThatOfAMovedKey` and the one after it.

**Cost.** In such a topic, a reader below a hidden tombstone that has gone may be told although it has not got the key. So it is with any dropped tombstone.
