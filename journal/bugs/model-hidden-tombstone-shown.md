# A reader that has got over eight moved keys can get a hidden tombstone of another key

**Fixed.** Found by the simulation of all features, with seed 3. The tombstone was a true one, so no state became wrong.

**How it showed.** A new reader got the values of three keys that added partitions had moved. It then got a fourth key's tombstone, which `DeleteRecords` had hidden.

**Cause.** [Moved keys](retest-resumed-reader-misses-hidden-tombstone.md) shared 32 marks by their hashes.

**What failed.** The first eight got a mark each, and only later ones shared. [Thirty-two were too many](fifth-moved-keys-overflow-http-bookmark.md), and a mark for every key would let bookmarks grow without bound.

**Fix.** Now [a key has one history](../one-history.md), so no reader needs a hidden tombstone, and no mark depends on keys.

**Test.** `HiddenTombstonesTest.manyMovedKeysBringNoHiddenTombstoneAndLeaveABookmarkShort`.
