# After a forced trim or a recovery, a Kafka commit that has lost nothing is out of range if a lost record has taken its number

**Fixed for groups' commits.** No fix is possible for an offset that the cluster first sees after the renumbering. Release 0.5 has both.

**How it showed.** A topic had 100 records, behind 30 of another. A group committed 70. A forced trim [renumbered](../renumbered-offsets.md) them as 30 to 129, and the first 60 were then deleted.
The group's fetch got `OFFSET_OUT_OF_RANGE`. By Kafka's default it goes to the end, and skips the 30 kept records that it has not read.

**Cause.** 70 is the old offset of a kept record and the new offset of a deleted one. A number that may have lost records is out of range wherever the counts are known.

**Why no answer to the fetch is exact.** That one run can have both of these consumers. A forced trim leaves the leader epoch as it is, so their fetches are the same bytes, and meet the same state.

| Consumer at 70 | Has read | Has lost | Must get |
| --- | --- | --- | --- |
| Stopped before the forced trim | 70 records | None | Records |
| Read after it, and stopped before the deletion | 40 records | 20 | Out of range, the only way in which a fetch tells of a loss |

Whatever a node stores, it gives both one answer, and that is wrong for one. Nor can it mend the reset afterwards: the request for the latest offset is the same as that of a consumer which wants the end.
A new leader epoch would not part them. A fetch carries the epoch of the client's metadata, and a program that stores its own offsets need not store any.
This holds for every number that has been used twice, so also for all that 0.5 has renumbered. It does not show that a renumbering must use numbers twice, nor that a group must be given back the number that it committed.

| Option | Result |
| --- | --- |
| Go on at the first kept record, as [where the counts are gone](../renumbered-offsets.md#where-the-counts-are-gone) | Tried: drop `offset < renumberedFrom` from `PartitionExtent.hasLostFrom`. The group skips nothing, but [real losses pass untold again](fixes-loss-after-forced-trim-untold-to-kafka.md), and 4 of the 21 tests of `RenumberedOffsetsTest` fail for that |
| **Stamp each commit with its numbering, and give such a group the earliest offset** | Chosen. A commit without a stamp counts as made just before the first renumbering of format 6, so those of 0.5 are covered, and most clusters store no stamp. An old number that is committed afterwards is the same bytes as a new one, like the two fetches above |
| Never use a number twice: keep the counts, or number on from above every earlier offset | Not built. Offsets would have to exceed positions. But `__weft_log`, the cut of commits at a recovery, and the safety of every earlier renumbering rest on no offset doing that. And keeping the counts is not open to a forced trim or a recovery, which exist for when they are lost |

A stamp must not come from a listener's view, which can be behind: a new offset would pass for an old one, and its loss go untold. So each commit first asks the root, and commits that come together share the question.
The group repeats records from the earliest offset on, as it would after any renumbering.

**What to do.** Set `auto.offset.reset=earliest`. Such a consumer then repeats records, and skips none that is kept.

**Tests.** `ReusedOffsetsTest` shows that both consumers hold 70, and that the group which committed it before skips nothing. Its `norDoesAConsumerThatHasNotCommitted` is expected to fail. `KafkaStampedCommitsTest` shows that a commit of it afterwards stays as it is.
`RenumberedOffsetsTest.aNewOffsetThatAKeptRecordHadBeforeIsToldOfALaterLoss` requires the error for the other consumer, after the same trim and deletion.
