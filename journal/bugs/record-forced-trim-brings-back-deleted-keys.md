# After a forced trim, new readers of a compacted topic get replaced values and deleted keys, untold

**Fixed while the archive works, and open while it is stuck.** An independent record of clients under faults found it.

**To stage it.** Let two keys of a compacted topic be archived. Take the object store away, replace one key and delete the other, and run `weft admin trim END --force`. Bring the store back. `weft read` ends with status 0 and both old values.

**Cause.** The trim takes the newer messages, and the files from before are still served. A reader that begins at the start accepts what was gone by then.

**Fix.** With no fault, that could happen to the last 5 s of any compacted topic. A forced trim now gives those topics' copies up to 2 s, beside the sample that it already waited for.

**Why the rest is open.** Nothing stored says which keys the lost messages had. Hiding the older files would delete every live key. Telling each new reader needs a way to accept that for good on every interface, which has not been tried.

**Test.** In `ForcedTrimOfKeptTopicsTest`, `aCompactedTopicsLastChangesAreCopiedFirst` passes, and `ifTheyCannotBeANewReaderIsToldOrGetsNoOlderValue` is expected to fail.
