# A reader that has got over eight moved keys can get a hidden tombstone of another key

**Open.** Found by the simulation of all features, with seed 3. It is fixed for up to eight keys. The tombstone is a true one, so no state becomes wrong.

**How it showed.** A new reader got the values of three keys that added partitions had moved. It then got a fourth key's tombstone, which `DeleteRecords` had hidden.

**Cause.** [Moved keys](retest-resumed-reader-misses-hidden-tombstone.md) shared 32 marks by their hashes.

**Fix, in part.** The first eight have a mark each, and only later ones share. A mark for every key would let bookmarks and commits grow without bound.

**Cost.** Up to eight more marks. [Thirty-two were too many](fifth-moved-keys-overflow-http-bookmark.md).

**Tests.** `MovedKeysTest.aFewMarksCoverNoOtherKey` and that seed of `ProductSimulationTest` failed without the fix. `norDoMany` is expected to fail.
