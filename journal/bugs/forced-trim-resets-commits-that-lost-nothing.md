# A forced trim put Kafka commits out of range that had lost nothing

**Fixed.** Found by reading the code, and by the simulation of the whole product.

**How it showed.** A forced trim took the first 20 of 100 records. A group at 20 got `OFFSET_OUT_OF_RANGE`, and with `auto.offset.reset=latest` it would skip the other 80.

**Cause.** The index had no count at the new start, so it did not know which offset the first kept record had had.

**Fix.** The root keeps each bucket's newest sample from before the trim. Its offsets, less the records that are counted again up to it, give the [earlier offsets](../renumbered-offsets.md#earlier-commits). That takes no write, so it works on full disks. [A trim past the newest sample](forced-trim-past-every-sample-resets-commits.md) has a fix of its own.
And where files show that a partition had no record in the uncounted stretch, none is assumed there.

**Tests.** `RenumberedOffsetsTest.afterAForcedTrimAnOlderCommitOfATopicWithoutFilesIsOutOfRangeOnlyIfItHasLostARecord` and the one after it.

**Cost.** Until a trim passes that sample, a lookup of a partition's start takes one more count.
