# A group kept a deleted key, untold, once a floor passed the key's value in another partition

**Fixed.** Found by a review of the design behind the known issues of release 0.5.

**How it showed.** A value lay in partition 0, and its expired tombstone in 1. A new group read the value and committed. A floor or `retention.time` then passed only the value, and the group never got the tombstone, which no floor hid.

**Cause.** The group was excused all tombstones below the position up to which no key repeated. That held only within a partition.

**Fix.** Now [a key has one history](../one-history.md). The cleaning that excuses the tombstone also flags the value, so the group never gets it.

**Test.** `HiddenTombstonesTest.aTombstoneThatNoFloorHidesIsNotLostWhenOnePassesItsValue`.
