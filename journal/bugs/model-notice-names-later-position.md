# A reader below a compacted topic's floor passed a dropped tombstone untold

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 7151 on 0fde80d2.

**How it showed.** A group at 633 resumed while `retention.time` had raised the floor to 804. It got two notices, both at 804, so none covered its key's tombstone at 803.
Those notices were luck. Had no later tombstone been dropped, the group would have kept the deleted key with no notice at all.

**Cause.** A reader below its topics' start moves up if the index counts no message of its own in between. A compacted file does not know where its dropped messages lay, so its count at a floor is a lower bound.
The tombstone had expired before the floor came, and was not counted. The archive had even refused the read for that tombstone, but the count overruled it.

**Fix.** If tombstones have been dropped above a reader's position, it asks the archive from there before it moves up, and a refusal for tombstones stands. That holds at an open, a seek, a group's resumption and during a read.
It looks for dropped tombstones after the count has come, so none can go in between.

| Other option | Why it lost |
| --- | --- |
| Take the count's upper bound | A reader would be told wherever a replaced message may lie below the floor, even if none does |
| Note dropped tombstones in the files, as hidden messages are | Stored files lack the notes |
| Mend the count for hidden messages too | We wrote that, and found it needless: a merge moves the file's first count past each hidden message, so that is exact |

**Test.** `TombstonesBelowFloorsTest`.

**Cost.** One more question when a reader of named topics moves up in a cluster with an archive. The fix is in the client, so clients of release 0.5 lack it.
