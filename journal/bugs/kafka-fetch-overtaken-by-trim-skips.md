# A Kafka fetch from the archive that a trim overtakes skips records, and the consumer is not told

**Fixed.** An independent test of Kafka's clients found it. A fetch at offset 3424 began with 4000, with no error.

**Cause.** The partition's start came from before the trim, and the list of files from after it. The search took the first record that was left for the one that it sought.

**Fix.** When no file has the message, `PlaceSearch` asks the root whether the log's start, a loss or a floor has passed it since the question. If so it fails as unavailable, and the next try is out of range.
Checking after every search was rejected: floors rise every second, so searches in a slow store would never end.

**Test.** `ArchivedCountsTest.aFetchThatATrimOrAFloorOvertakesSkipsNothing`. It staged the race only once the trim ended at a file's end. **Cost.** One more question to the root for each search by offset, time or size in files.
