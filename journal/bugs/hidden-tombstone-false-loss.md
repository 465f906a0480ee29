# A group that began after a `DeleteRecords` was told of a dropped tombstone that it did not need

**Fixed.** Found by an independent test of [an earlier fix](hidden-tombstone-dropped-untold.md), which caused it. No release had it.

**How it showed.** A floor hid a tombstone in a compacted topic with an added partition. A new group began before the next cleaning, and went on after that and a trim. It got `TrimmedException` within a minute, although `delete.retention.ms` was a day.

**Cause.** The cleaning dropped the hidden tombstone at once, and noted that, without asking whether its key's partition had ever changed.

**Fix.** The tombstone of a key that has kept its partition goes with no note. That of one which had another before stays for `delete.retention.ms` first.

| Option | Why not |
| --- | --- |
| Only ask whether the key's partition has changed | In this case it had, though before the key's first value |
| Ask whether the tombstone has replaced a value in another partition | An earlier cleaning may have dropped that value, and the log may still have it |

**Since replaced.** Now [a key has one history](../one-history.md). The tests are `HiddenTombstonesTest.andAfterATrim` and `oneOfAKeyThatAddedPartitionsLeftInPlaceGoesUnnoted`.

**Cost.** A reader that is slower than `delete.retention.ms` is still told of a moved key's tombstone, as of any other, although it may not have got the key.
