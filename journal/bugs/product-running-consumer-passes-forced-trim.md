# After a recovery and then a forced trim, a running Kafka consumer of a compacted topic passed a lost record untold

**Open.** The product simulation found it: `weft-testing/simulate --product 5` on 78bf91ca, every time.
That seed passes since 4962994b, but only because its timing has shifted. That commit changes nothing in a fetch.

**How it showed.** The partition is `conditional-1`, of a compacted topic with two partitions.

| At | What happens |
| --- | --- |
| 208.0 s | A recovery ends |
| 208.4 s | A fetch with no record takes `consumer-65` from offset 1730 to 1969 |
| 214.1 s | The partition gets a record at position 2013 |
| 215.1 s | A trim to 2031 is forced, and takes that record |
| 215.7 s | A fetch with no record and no error takes the consumer from 1969 to 2031 |

It should have got [an error](../renumbered-offsets.md#where-the-counts-are-gone). No commit of that run is moved, so stamps play no part, and a real client would get the same answer.

**Cause, as far as it is traced.** That fetch gets an extent which has the forced trim's renumbering, but not its loss.

| In the extent | Value |
| --- | --- |
| The last range by position | 1969 to 2038, so the trim has renumbered |
| The log's start | 1717, still below the trim |
| The partition's start, and its last loss | 1286, so offset 1969 stands as `KEPT` |
| The place found for offset 1969 | 2038, the end, with its last record assumed just below 2031 |

So the index seems to count from 2031 already, and to find no record from 1969 on. `Fetch.hasOnlyDroppedAhead` takes that for compaction's work, and `passGap` sends the consumer to the latest offset.
By reading, 1717 is the start of the archive's copy of the whole log, which `ArchivedLookups.answer` takes for the log's start. Its search finds no record in the files from 1969 on, and falls back on the index's place above the trim.
Nothing there asks whether the files reach up to the disks' start. It is not known how long that state lasts, or whether the recovery and compaction are needed.

**A fix to try.** A search that finds nothing in the files should fail or wait, unless they cover the log up to the disks' start or the loss is in the answer.

**Test.** There is no direct one yet.
