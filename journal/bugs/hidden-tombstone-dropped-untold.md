# A group that had got a moved key's value missed its hidden tombstone after a cleaning, and was not told

**Fixed.** Found by an independent test of compacted topics. It is part of what [an earlier fix](floor-hides-tombstone-in-other-partition.md) left.

**How it showed.** A topic got 20 values, a second partition, and 20 tombstones. A floor hid that partition. A group read the values, and went on after a cleaning and a trim. It got 11 tombstones, and no error.

**Cause.** The cleaning dropped each moved key's value, and with it the hidden tombstone. It noted only tombstones that had aged as dropped.

**Fix.** The hidden tombstone of a key that had another partition before ages like any other, and is then noted as dropped. So such a reader gets it, or `TrimmedException`.

| Option | Why not |
| --- | --- |
| Drop and note it at once, for any key of a topic with added partitions | Built first. It [excused earlier tombstones](hidden-tombstone-excuses-kept-ones.md), and [stopped readers that had lost nothing](hidden-tombstone-false-loss.md) |
| Let it age, with no note | The log has the value for longer than that |
| Note it only if the same cleaning drops its value | An earlier cleaning may have done that |

**Since replaced.** Now [a key has one history](../one-history.md). The tests are `HiddenTombstonesTest.andAfterATrim` and `aGroupThatHadGotTheValueBeforeIsTold`.

**Cost.** Such a tombstone stays in the files for `delete.retention.ms`, although a floor hides it. After that, a reader below it may be told although it has not got the key. So it is with any dropped tombstone.
