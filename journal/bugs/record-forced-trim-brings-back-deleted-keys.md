# After a forced trim, new readers of a compacted topic get replaced values and deleted keys, untold

**Fixed.** An independent record of clients under faults found it.

**To stage it.** Let two keys of a compacted topic be archived. Take the object store away, replace one key and delete the other, and run `weft admin trim END --force`. Bring the store back. `weft read` ends with status 0 and both old values.

**Cause.** The trim takes the newer messages, and the files from before are still served. A reader that begins at the start accepts what was gone by then.

**Fix.** With no fault, that could happen to the last 5 s of any compacted topic. A forced trim now gives those topics' copies up to 2 s, beside the sample that it already waited for.

If the archive is stuck, nothing stored says which keys the lost messages had. So a reader is [told that values may be stale](../stale-values.md), until it accepts that or no value from before the loss is left.

**Tests.** In `ForcedTrimOfKeptTopicsTest`: `aCompactedTopicsLastChangesAreCopiedFirst`, `ifTheyCannotBeANewReaderIsToldOrGetsNoOlderValue`, `aNewReaderIsToldUntilItAcceptsOlderValuesOrNoneIsLeft` and `aTopicThatHadNoOlderValuesStopsNoNewReader`.

**Cost.** Every new reader of such a topic must accept the loss once. Java clients of 0.6 accept it by themselves, untold.
